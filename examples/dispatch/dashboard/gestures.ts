// Turns the mouse, touches and keys on a map into changes of its viewport.

import type { Point, Viewport } from "./viewport.ts";

export const ZOOM_STEP = 1.6;
const KEY_PAN_PX = 80;
/** A pointer that moves further than this is a drag, and not a tap. */
const MAX_TAP_DISTANCE_PX = 6;
const WHEEL_PX_PER_DOUBLING = 300;
const WHEEL_PX_PER_LINE = 40;

export function addGestures(element: HTMLElement, viewport: Viewport, onTap: (point: Point) => void): void {
  /** The positions of the pressed pointers, by pointer id. */
  const pointers = new Map<number, Point>();
  let dragDistancePx = 0;
  const getEventPoint = ({ clientX, clientY }: MouseEvent): Point => {
    const { left, top } = element.getBoundingClientRect();
    return [clientX - left, clientY - top];
  };

  element.onpointerdown = (event) => {
    if (event.button !== 0) return;
    element.setPointerCapture(event.pointerId);
    dragDistancePx = pointers.size === 0 ? 0 : Infinity;
    pointers.set(event.pointerId, getEventPoint(event));
  };
  element.onpointermove = (event) => {
    const [previous, point] = [pointers.get(event.pointerId), getEventPoint(event)];
    if (previous === undefined) return;
    const other = [...pointers.values()].find((candidate) => candidate !== previous);
    pointers.set(event.pointerId, point);
    dragDistancePx += computeDistance(previous, point);
    viewport.panView((point[0] - previous[0]) / pointers.size, (point[1] - previous[1]) / pointers.size);
    if (other === undefined) return;
    const factor = Math.max(computeDistance(point, other), 1) / Math.max(computeDistance(previous, other), 1);
    viewport.zoomView(factor, [(point[0] + other[0]) / 2, (point[1] + other[1]) / 2]);
  };
  element.onpointerup = (event) => {
    if (pointers.delete(event.pointerId) && dragDistancePx <= MAX_TAP_DISTANCE_PX)
      onTap(getEventPoint(event));
  };
  element.onpointercancel = (event) => pointers.delete(event.pointerId);
  element.ondblclick = (event) => viewport.zoomView(ZOOM_STEP, getEventPoint(event));

  const handleWheel = (event: WheelEvent) => {
    event.preventDefault();
    const deltaPx = event.deltaY * (event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? 1 : WHEEL_PX_PER_LINE);
    viewport.zoomView(2 ** (-deltaPx / WHEEL_PX_PER_DOUBLING), getEventPoint(event));
  };
  element.addEventListener("wheel", handleWheel, { passive: false });

  const keyActions: Record<string, () => void> = {
    ArrowLeft: () => viewport.panView(KEY_PAN_PX, 0),
    ArrowRight: () => viewport.panView(-KEY_PAN_PX, 0),
    ArrowUp: () => viewport.panView(0, KEY_PAN_PX),
    ArrowDown: () => viewport.panView(0, -KEY_PAN_PX),
    "+": () => viewport.zoomView(ZOOM_STEP),
    "-": () => viewport.zoomView(1 / ZOOM_STEP),
  };
  element.onkeydown = (event) => {
    const action = keyActions[event.key];
    if (action === undefined || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    action();
  };
}

export function computeDistance(first: Point, second: Point): number {
  return Math.hypot(first[0] - second[0], first[1] - second[1]);
}
