// The customer's page: it shows the progress of the job that the URL names.

import { LiveQuery } from "@curlew/client";
import { connectClient, monitorConnection } from "./connection.ts";
import { formatTime, getElement, getIntegerParameter, setText } from "./dom.ts";
import { MapView } from "./map.ts";
import type { TrackedJob } from "./model.ts";

const PADDING_DEGREES = 0.004;
/** Links the job's marker to its driver's. A customer does not get the driver's id. */
const DRIVER_MARKER_ID = "driver";

function describeJob(job: TrackedJob): [headline: string, detail: string] {
  switch (job.state) {
    case "open":
      return ["Finding a courier", `Ordered at ${formatTime(job.createdAtMs)}`];
    case "assigned":
      return [
        `${job.driver?.firstName || "Your courier"} is on the way`,
        `Due by ${formatTime(job.deadlineMs)}`,
      ];
    case "completed":
      return ["Delivered", `Arrived at ${formatTime(job.updatedAtMs)}`];
    case "expired":
      return ["Not delivered", `The order expired at ${formatTime(job.updatedAtMs)}`];
  }
}

/** The style sheet derives the progress bar and the map's visibility from `state`. */
function showSummary(state: TrackedJob["state"] | "missing", headline: string, detail: string): void {
  getElement("tracking").className = state;
  setText("headline", headline);
  setText("detail", detail);
}

function showJob(job: TrackedJob, map: MapView): void {
  showSummary(job.state, ...describeJob(job));
  setText("address", job.address);
  const drivers = job.driver ? [{ ...job.driver, id: DRIVER_MARKER_ID }] : [];
  map.showScene({
    extent: { locations: [job, ...drivers], paddingDegrees: PADDING_DEGREES },
    zones: [],
    jobs: [{ ...job, driverId: DRIVER_MARKER_ID }],
    drivers,
    selectedJobId: job.id,
  });
}

async function trackJob(jobId: number): Promise<void> {
  setText("order", `Order ${jobId}`);
  const client = await connectClient(`/config.json?job=${jobId}`);
  const map = new MapView();
  const query = new LiveQuery<TrackedJob | null>(client, { name: "trackJob", args: { jobId } });
  monitorConnection(client, () => "Live").watchList(query, () => {
    const { committedResult: job, error } = query.getSnapshot();
    if (error?.code === "access_denied")
      showSummary("missing", "No access", "This link is for another order.");
    else if (job === null) showSummary("missing", "Order not found", "It does not exist, or ended long ago.");
    else if (job) showJob(job, map);
  });
}

const jobId = getIntegerParameter("job");
if (jobId === undefined) {
  getElement("connection").remove();
  showSummary("missing", "Invalid link", "A tracking link ends with ?job= and the order number.");
} else {
  trackJob(jobId);
}
