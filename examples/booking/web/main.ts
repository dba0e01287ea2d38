// The page: one meeting room's live schedule, and a form that books it. Open it with ?user=NAME to be somebody else.

import { CurlewClient, CurlewError, LiveList, StalenessMonitor } from "@curlew/client";
import {
  type BookingsRow,
  bookRoom,
  cancelBooking,
  checkIn,
  directory,
  inbox,
  listBookings,
  listMeetingRooms,
  schedule,
} from "./api";

/** How long a row's buttons are disabled after it took another row's position: the length of a double click. */
const MOVE_GUARD_MS = 500;

const subject = new URLSearchParams(location.search).get("user") ?? "ann";
const form = document.querySelector("form") as HTMLFormElement;
const roomSelect = document.querySelector("select") as HTMLSelectElement;
const fieldset = document.querySelector("fieldset") as HTMLFieldSetElement;
const bookingList = document.querySelector("ul") as HTMLElement;
const notice = document.querySelector("#notice") as HTMLElement;
const warnings = document.querySelector("#warnings") as HTMLElement;
const stalenessMessage = document.querySelector("#staleness") as HTMLElement;
const timeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

// Only `curlew dev` has this endpoint. In production, your login service issues the token.
const configUrl = `/config.json?${new URLSearchParams({ subject, role: "staff" })}`;
const fetchConfig = async (): Promise<{ urls: string[]; token: string }> => (await fetch(configUrl)).json();
const client = new CurlewClient({
  urls: (await fetchConfig()).urls,
  token: async () => (await fetchConfig()).token,
  // Without a timeout, the client retries a mutation until it has the outcome, so the user need not repeat it.
  timeoutMs: Infinity,
});
const monitor = new StalenessMonitor(client, (staleness) => {
  const since = staleness?.sinceMs ? ` since ${new Date(staleness.sinceMs).toLocaleString()}` : "";
  stalenessMessage.textContent = staleness ? `Not live${since}: ${staleness.reason}` : "";
});

/** The rows on the page, or `undefined` until the selected meeting room's have loaded. */
let shownBookings: readonly BookingsRow[] | undefined;
/** The bookings with a mutation that has no outcome yet. */
const pendingIds = new Set<number>();
/** The timer of each booking that has just moved, so that a click may have been meant for another. */
const moveTimers = new Map<number, number>();

/** Shows `text` until the user dismisses it, so that no later message replaces it. */
function showWarning(text: string): void {
  const [warning, button] = [document.createElement("p"), document.createElement("button")];
  button.textContent = "Dismiss";
  button.onclick = () => warning.remove();
  warning.append(`${text} `, button);
  warnings.append(warning);
}

/** An import can store a time that no `Date` holds. */
function formatInterval(startMs: number, endMs: number): string {
  const isValid = [startMs, endMs].every((timeMs) => !Number.isNaN(new Date(timeMs).getTime()));
  return isValid ? timeFormat.formatRange(startMs, endMs) : "An invalid time";
}

/** Shows the outcome of `mutation`, and returns whether it committed. */
async function reportOutcome(mutation: Promise<unknown>, confirmation: string): Promise<boolean> {
  notice.textContent = "";
  try {
    await mutation;
    notice.textContent = confirmation;
    return true;
  } catch (error) {
    const isUnknown = error instanceof CurlewError && error.outcome === "unknown";
    const summary = isUnknown
      ? "The outcome is unknown, so check the schedule before you repeat it"
      : "Not saved";
    showWarning(`${summary}: ${(error as Error).message}`);
    return false;
  }
}

function createButton(id: number, label: string, mutate: () => Promise<unknown>): HTMLButtonElement {
  const button = document.createElement("button");
  button.textContent = label;
  button.disabled = pendingIds.has(id) || moveTimers.has(id);
  button.onclick = async (event) => {
    if (event.detail > 1) return; // This is the second click of a double click.
    pendingIds.add(id);
    renderBookings();
    await mutate();
    pendingIds.delete(id);
    renderBookings();
  };
  return button;
}

function renderBooking({ id, title, organizer, startMs, endMs, isCheckedIn }: BookingsRow): HTMLElement {
  const item = document.createElement("li");
  const interval = formatInterval(startMs, endMs);
  item.append(`${interval}: ${title} (${organizer})`);
  if (organizer !== subject) return item;
  // This button stays after the check-in, so that Cancel does not take its position.
  const checkInButton = createButton(id, isCheckedIn ? "Checked in" : "Check in", () =>
    reportOutcome(client.mutate(checkIn({ id })), `You checked in for ${interval}.`),
  );
  checkInButton.disabled ||= isCheckedIn;
  const cancelButton = createButton(id, "Cancel", () =>
    reportOutcome(client.mutate(cancelBooking({ id })), `You cancelled ${interval}.`),
  );
  const progress = document.createElement("span");
  progress.className = pendingIds.has(id) ? "pending" : "pending done";
  progress.textContent = " Saving, not confirmed yet…";
  item.append(checkInButton, cancelButton, progress);
  return item;
}

function renderBookings(): void {
  if (shownBookings === undefined) bookingList.textContent = "This meeting room's schedule has not loaded.";
  else bookingList.replaceChildren(...shownBookings.map(renderBooking));
}

function showBookings(bookings: readonly BookingsRow[] | undefined): void {
  for (const [index, { id }] of (bookings ?? []).entries()) {
    if ((shownBookings?.[index]?.id ?? id) === id) continue;
    const enableButtons = () => moveTimers.delete(id) && renderBookings();
    clearTimeout(moveTimers.get(id));
    moveTimers.set(id, setTimeout(enableButtons, MOVE_GUARD_MS));
  }
  shownBookings = bookings;
  renderBookings();
}

/** Keeps the page's list current, until the returned function is called. */
function watchSchedule(roomCode: string): () => void {
  const fromMs = Date.now();
  const list = new LiveList(client, {
    rooms: schedule(roomCode),
    query: listBookings({ roomCode, fromMs }),
    table: "bookings",
    filter: (booking) => booking.endMs > fromMs,
    orderBy: ["startMs"],
  });
  return monitor.watchList(list, () => {
    const { status, rows } = list.getSnapshot();
    if (status === "live") showBookings(rows);
  });
}

let selection: { roomCode: string; unsubscribe?: () => void } = { roomCode: "" };

function selectMeetingRoom(): void {
  const roomCode = roomSelect.value;
  if (roomCode === selection.roomCode) return;
  selection.unsubscribe?.();
  showBookings(undefined);
  selection = roomCode === "" ? { roomCode } : { roomCode, unsubscribe: watchSchedule(roomCode) };
}

const meetingRooms = new LiveList(client, {
  rooms: directory(),
  query: listMeetingRooms(),
  table: "meetingRooms",
  primaryKey: "code",
  orderBy: ["name"],
});
monitor.watchList(meetingRooms, () => {
  const { status, rows } = meetingRooms.getSnapshot();
  if (status !== "live") return;
  const options = rows.map(({ code, name, seats, hasScreen }) => {
    const label = `${code}: ${name} (${seats} seats${hasScreen ? ", screen" : ""})`;
    return new Option(label, code, false, code === selection.roomCode);
  });
  // Only the first load may choose a meeting room for the user.
  if (roomSelect.options.length > 0 && !options.some((option) => option.selected)) {
    if (selection.roomCode !== "") showWarning(`The meeting room ${selection.roomCode} was removed.`);
    options.unshift(new Option("Choose a meeting room", "", false, true));
  }
  roomSelect.replaceChildren(...options);
  selectMeetingRoom();
  if (rows.length === 0) bookingList.textContent = "Run `curlew import meetingRooms meeting-rooms.csv`.";
});
roomSelect.onchange = selectMeetingRoom;

form.onsubmit = async (event) => {
  event.preventDefault();
  const fields = new FormData(form);
  const startMs = Date.parse(String(fields.get("start")));
  const request = {
    roomCode: roomSelect.value,
    title: String(fields.get("title")),
    isPrivate: fields.has("isPrivate"),
    startMs,
    endMs: startMs + Number(fields.get("minutes")) * 60_000,
  };
  const confirmation = `You booked ${request.roomCode} for ${formatInterval(startMs, request.endMs)}.`;
  fieldset.disabled = true;
  // The title is required, so the form cannot be sent again by accident once it is empty.
  if (await reportOutcome(client.mutate(bookRoom(request)), confirmation))
    (form.elements.namedItem("title") as HTMLInputElement).value = "";
  fieldset.disabled = false;
};

await client.join(inbox(subject), {
  onEvent(event) {
    if (event.name === "released") showWarning(`"${event.data.title}" was released: nobody checked in.`);
  },
});
