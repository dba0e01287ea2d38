// Draws the board on a canvas: zones, jobs, couriers, and a ripple for each change to a job.

import type { Board, Driver, Job, JobState, Location } from "./board.ts";

const MARGIN_PX = 52;
const STREET_SPACING_PX = 34;
const RIPPLE_DURATION_MS = 1_100;
const MAX_RIPPLE_COUNT = 200;
/** The time constant with which a courier's marker follows its reported location. */
const SMOOTHING_MS = 700;
const MIN_SPAN_DEGREES = 0.01;

type Point = [x: number, y: number];
type ColorName = JobState | "street" | "text" | "muted";

export class MapView {
  private readonly context: CanvasRenderingContext2D;
  private readonly colors = new Map<ColorName, string>();
  /** Only grows, so that the view does not move whenever an outlying job ends. */
  private readonly bounds = { south: Infinity, north: -Infinity, west: Infinity, east: -Infinity };
  private readonly markers = new Map<string, Location>();
  private ripples: { job: Job; startMs: number }[] = [];
  private lastFrameMs = 0;

  constructor(
    private readonly canvas: HTMLCanvasElement,
    private readonly board: Board,
  ) {
    const context = canvas.getContext("2d");
    if (context === null) throw new Error("the browser has no 2D canvas");
    this.context = context;
  }

  addRipple(job: Job): void {
    // A hidden tab draws no frames, so nothing else would remove old ripples.
    if (this.ripples.push({ job, startMs: performance.now() }) > MAX_RIPPLE_COUNT) this.ripples.shift();
  }

  drawFrame(): void {
    const { canvas, context, board } = this;
    const nowMs = performance.now();
    // Setting the size also clears the canvas and its transform.
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    context.scale(devicePixelRatio, devicePixelRatio);
    this.moveMarkers(nowMs - this.lastFrameMs);
    this.lastFrameMs = nowMs;
    const project = this.createProjection();

    this.drawStreets();
    this.drawZones(board.zones.map((zone) => ({ name: zone.name, center: project(zone) })));
    const busyDriverIds = new Set<string | null>();
    for (const job of board.jobs) {
      const marker = job.driverId === null ? undefined : this.markers.get(job.driverId);
      this.drawJob(job, project(job), marker && project(marker));
      busyDriverIds.add(job.driverId);
    }
    this.ripples = this.ripples.filter(({ startMs }) => nowMs - startMs < RIPPLE_DURATION_MS);
    for (const { job, startMs } of this.ripples) {
      this.drawRipple(job, project(job), (nowMs - startMs) / RIPPLE_DURATION_MS);
    }
    for (const driver of board.drivers) {
      this.drawCourier(driver, project(this.markers.get(driver.id) ?? driver), busyDriverIds.has(driver.id));
    }
  }

  private moveMarkers(elapsedMs: number): void {
    const share = 1 - Math.exp(-elapsedMs / SMOOTHING_MS);
    for (const { id, lat, lng } of this.board.drivers) {
      const old = this.markers.get(id) ?? { lat, lng };
      this.markers.set(id, {
        lat: old.lat + (lat - old.lat) * share,
        lng: old.lng + (lng - old.lng) * share,
      });
    }
  }

  /** Returns an equirectangular projection that fits everything on the board into the canvas. */
  private createProjection(): (location: Location) => Point {
    const { bounds, board } = this;
    for (const { lat, lng } of [...board.zones, ...board.jobs, ...this.markers.values()]) {
      bounds.south = Math.min(bounds.south, lat);
      bounds.north = Math.max(bounds.north, lat);
      bounds.west = Math.min(bounds.west, lng);
      bounds.east = Math.max(bounds.east, lng);
    }
    const { clientWidth: width, clientHeight: height } = this.canvas;
    const centerLat = (bounds.south + bounds.north) / 2;
    const centerLng = (bounds.west + bounds.east) / 2;
    const lngFactor = Math.cos((centerLat * Math.PI) / 180);
    const scale = Math.min(
      (width - 2 * MARGIN_PX) / Math.max((bounds.east - bounds.west) * lngFactor, MIN_SPAN_DEGREES),
      (height - 2 * MARGIN_PX) / Math.max(bounds.north - bounds.south, MIN_SPAN_DEGREES),
    );
    return ({ lat, lng }) => [
      width / 2 + (lng - centerLng) * lngFactor * scale,
      height / 2 - (lat - centerLat) * scale,
    ];
  }

  /** Starts a path in the given color, which the style sheet defines. */
  private beginShape(colorName: ColorName, lineWidth = 1, alpha = 1): CanvasRenderingContext2D {
    const { context, colors } = this;
    const color = colors.get(colorName) ?? getComputedStyle(this.canvas).getPropertyValue(`--${colorName}`);
    colors.set(colorName, color);
    context.fillStyle = context.strokeStyle = color;
    context.lineWidth = lineWidth;
    context.globalAlpha = alpha;
    context.beginPath();
    return context;
  }

  /** A decorative grid: the application stores no streets. */
  private drawStreets(): void {
    const { clientWidth: width, clientHeight: height } = this.canvas;
    const radius = Math.hypot(width, height) / 2;
    const lineCount = Math.ceil(radius / STREET_SPACING_PX);
    this.context.save();
    this.context.translate(width / 2, height / 2);
    this.context.rotate(0.3);
    for (let index = -lineCount; index <= lineCount; index++) {
      const offset = (index + Math.sin(index * 12.9) / 3) * STREET_SPACING_PX;
      const context = this.beginShape("street", index % 5 === 0 ? 4 : 1);
      context.moveTo(offset, -radius);
      context.lineTo(offset, radius);
      context.moveTo(-radius, -offset);
      context.lineTo(radius, -offset);
      context.stroke();
    }
    this.context.restore();
  }

  private drawZones(zones: { name: string; center: Point }[]): void {
    this.context.font = "600 13px system-ui, sans-serif";
    this.context.letterSpacing = "2px";
    this.context.textAlign = "center";
    for (const { name, center } of zones)
      this.beginShape("muted", 1, 0.6).fillText(name.toUpperCase(), ...center);
  }

  private drawJob(job: Job, point: Point, courierPoint: Point | undefined): void {
    if (courierPoint) {
      const route = this.beginShape("assigned", 1.25, 0.5);
      route.setLineDash([4, 4]);
      route.moveTo(...point);
      route.lineTo(...courierPoint);
      route.stroke();
      route.setLineDash([]);
    }
    this.beginShape(job.state, 1, 0.18).arc(...point, 9, 0, 2 * Math.PI);
    this.context.fill();
    this.beginShape(job.state).arc(...point, 4, 0, 2 * Math.PI);
    this.context.fill();
  }

  private drawRipple(job: Job, point: Point, progress: number): void {
    this.beginShape(job.state, 2, 1 - progress).arc(...point, 5 + 24 * Math.sqrt(progress), 0, 2 * Math.PI);
    this.context.stroke();
  }

  private drawCourier(driver: Driver, point: Point, isBusy: boolean): void {
    const context = this.beginShape(isBusy ? "assigned" : "text");
    context.save();
    context.translate(...point);
    context.rotate((driver.headingDegrees * Math.PI) / 180);
    context.moveTo(0, -8);
    context.lineTo(5.5, 6);
    context.lineTo(0, 3);
    context.lineTo(-5.5, 6);
    context.fill();
    context.restore();
  }
}
