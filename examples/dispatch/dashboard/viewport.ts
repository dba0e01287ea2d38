// The part of the world that a map shows, in the Web Mercator projection.

import type { Location } from "./model.ts";

export type Point = [x: number, y: number];

const MAX_LAT = 85;
/** A scale is in pixels per degree of longitude. */
const MIN_SCALE = 0.5;
const MAX_SCALE = 1_000_000;
const MARGIN_PX = 24;

/** `x` and `y` are the projected coordinates of the center. */
interface View {
  x: number;
  y: number;
  scale: number;
}

/** What a view must contain: `locations`, and `paddingDegrees` of longitude around each. */
export interface Extent {
  locations: readonly Location[];
  paddingDegrees: number;
}

function clampNumber(value: number, minimum: number, maximum: number): number {
  return Math.min(Math.max(value, minimum), maximum);
}

/** Both coordinates are within ±180, and `y` grows southwards. */
function projectLocation({ lat, lng }: Location): Point {
  const latRadians = (clampNumber(lat, -MAX_LAT, MAX_LAT) * Math.PI) / 180;
  return [lng, (-Math.asinh(Math.tan(latRadians)) * 180) / Math.PI];
}

export class Viewport {
  private width = 0;
  private height = 0;
  private defaultView: View = { x: 0, y: 0, scale: MIN_SCALE };
  /** Set from the user's first pan or zoom until `resetView`, so that no data moves the map meanwhile. */
  private userView: View | undefined;

  get view(): Readonly<View> {
    return this.userView ?? this.defaultView;
  }

  /** Sets the size in pixels, and what the map shows unless the user has moved it. */
  updateLayout(width: number, height: number, defaultExtent: Extent): void {
    [this.width, this.height] = [width, height];
    this.defaultView = this.fitExtent(defaultExtent);
  }

  getPoint(location: Location): Point {
    const [[x, y], { view }] = [projectLocation(location), this];
    return [this.width / 2 + (x - view.x) * view.scale, this.height / 2 + (y - view.y) * view.scale];
  }

  isVisible(location: Location): boolean {
    const [x, y] = this.getPoint(location);
    return x >= 0 && x <= this.width && y >= 0 && y <= this.height;
  }

  /** Moves the map's content by the given pixels. */
  panView(deltaX: number, deltaY: number): void {
    const { x, y, scale } = this.view;
    this.userView = {
      x: clampNumber(x - deltaX / scale, -180, 180),
      y: clampNumber(y - deltaY / scale, -180, 180),
      scale,
    };
  }

  /** Multiplies the scale by `factor`, and keeps the content at `anchor` where it is. */
  zoomView(factor: number, anchor: Point = [this.width / 2, this.height / 2]): void {
    const scale = clampNumber(this.view.scale * factor, MIN_SCALE, MAX_SCALE);
    const shift = 1 - scale / this.view.scale;
    this.userView = { ...this.view, scale };
    this.panView((anchor[0] - this.width / 2) * shift, (anchor[1] - this.height / 2) * shift);
  }

  showExtent(extent: Extent): void {
    this.userView = this.fitExtent(extent);
  }

  resetView(): void {
    this.userView = undefined;
  }

  private fitExtent({ locations, paddingDegrees }: Extent): View {
    if (locations.length === 0) return this.defaultView;
    let [left, top, right, bottom] = [Infinity, Infinity, -Infinity, -Infinity];
    for (const [x, y] of locations.map(projectLocation)) {
      [left, right] = [Math.min(left, x), Math.max(right, x)];
      [top, bottom] = [Math.min(top, y), Math.max(bottom, y)];
    }
    const scale = Math.min(
      (this.width - 2 * MARGIN_PX) / (right - left + 2 * paddingDegrees),
      (this.height - 2 * MARGIN_PX) / (bottom - top + 2 * paddingDegrees),
    );
    return { x: (left + right) / 2, y: (top + bottom) / 2, scale: clampNumber(scale, MIN_SCALE, MAX_SCALE) };
  }
}
