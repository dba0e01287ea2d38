// The page: one meeting room's live schedule, and a form that books it. Open it with ?user=NAME to be somebody else.

import { ClientStore, CurlewClient, CurlewError, LiveQuery, StalenessMonitor } from "@curlew/client";
import {
  type BookingsRow,
  bookRoom,
  cancelBooking,
  checkIn,
  inbox,
  listBookings,
  listMeetingRooms,
} from "./api";

/** How long a row's buttons are disabled after it took another row's position: the length of a double click. */
const MOVE_GUARD_MS = 500;

const subject = new URLSearchParams(location.search).get("user") ?? "ann";
const form = document.querySelector("form") as HTMLFormElement;
const roomSelect = document.querySelector("select") as HTMLSelectElement;
const fieldset = document.querySelector("fieldset") as HTMLFieldSetElement;
const bookingList = document.querySelector("ul") as HTMLElement;
const notice = document.querySelector("#notice") as HTMLElement;
const warning = document.querySelector("#warning") as HTMLElement;
const warningText = warning.querySelector("span") as HTMLElement;
const stalenessMessage = document.querySelector("#staleness") as HTMLElement;
const timeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

type BookingRequest = Pick<BookingsRow, "roomCode" | "startMs" | "endMs">;

/** The client resends an unconfirmed booking by itself, from any tab. A key with this prefix only lets the next page show it. */
const UNCONFIRMED_PREFIX = `unconfirmed-booking:${encodeURIComponent(subject)}:`;

function getUnconfirmedKey({ roomCode, startMs, endMs }: BookingRequest): string {
  return UNCONFIRMED_PREFIX + JSON.stringify({ roomCode, startMs, endMs });
}

const unconfirmedBookings = Object.keys(localStorage)
  .filter((key) => key.startsWith(UNCONFIRMED_PREFIX))
  .map((key): BookingRequest => JSON.parse(key.slice(UNCONFIRMED_PREFIX.length)));

function describeUnconfirmedBooking(request: BookingRequest): string {
  const text = `booking of ${request.roomCode} for ${formatInterval(request.startMs, request.endMs)}`;
  return localStorage.getItem(getUnconfirmedKey(request)) === null
    ? `Another tab got the outcome of your ${text}.`
    : `Your ${text} is not confirmed yet.`;
}

let unconfirmedText = "";

/** Does not replace a later notice. */
function showUnconfirmedBookings(): void {
  if (notice.textContent === unconfirmedText)
    notice.textContent = unconfirmedText = unconfirmedBookings.map(describeUnconfirmedBooking).join(" ");
}

showUnconfirmedBookings();
addEventListener("storage", showUnconfirmedBookings);

/** Only `curlew dev` has this endpoint. In production, your login service issues the token. */
async function fetchConfig(): Promise<{ urls: string[]; token: string }> {
  const url = `/config.json?${new URLSearchParams({ subject, role: "staff" })}`;
  const response = await fetch(url, { signal: AbortSignal.timeout(10_000) });
  if (!response.ok) throw new Error(`/config.json has status ${response.status}`);
  return response.json();
}

async function waitForUrls(): Promise<string[]> {
  for (;;) {
    try {
      return (await fetchConfig()).urls;
    } catch (error) {
      stalenessMessage.textContent = `Not live: ${(error as Error).message}`;
      await new Promise((resolve) => setTimeout(resolve, 1_000));
    }
  }
}

async function openStore(): Promise<ClientStore> {
  try {
    return await ClientStore.open(indexedDB, `booking:${subject}`);
  } catch (error) {
    stalenessMessage.textContent = `Not live: the browser's storage failed (${(error as Error).message}). Reload to retry.`;
    throw error;
  }
}

const client = new CurlewClient({
  urls: await waitForUrls(),
  subject,
  token: async () => (await fetchConfig()).token,
  // Without a timeout, the client retries a mutation until it has the outcome, so the user need not repeat it.
  timeoutMs: Infinity,
  // After a reload, the next page sends the unconfirmed mutations, and each still commits only once.
  persistence: {
    store: await openStore(),
    onRestoredMutation({ name, args, result, error }) {
      if (name === "bookRoom") localStorage.removeItem(getUnconfirmedKey(args as BookingRequest));
      if (error) showFailure(error);
      else if (name === "bookRoom") showSuccess(describeBooking(result as BookingsRow));
      else showSuccess("Your change from before the reload was saved.");
    },
  },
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

/** Shows what happened without the user's action, until the user dismisses it. */
function showWarning(...parts: (string | HTMLElement)[]): void {
  warningText.append(...parts, " ");
  warning.hidden = false;
}

(warning.querySelector("button") as HTMLButtonElement).onclick = () => {
  warningText.textContent = "";
  warning.hidden = true;
};

/** A failure stays until the user's next action, so the success of another pending mutation does not hide it. */
function showSuccess(text: string): void {
  if (notice.className !== "failure") notice.textContent = text;
}

function showFailure(error: unknown): void {
  const isUnknown = error instanceof CurlewError && error.outcome === "unknown";
  const summary = isUnknown
    ? "The outcome is unknown, so check the schedule before you repeat it"
    : "Not saved";
  const earlierFailures = notice.className === "failure" ? ` ${notice.textContent}` : "";
  notice.textContent = `${summary}: ${(error as Error).message}.${earlierFailures}`;
  notice.className = "failure";
}

/** An import can store a time that no `Date` holds. */
function formatInterval(startMs: number, endMs: number): string {
  const isValid = [startMs, endMs].every((timeMs) => !Number.isNaN(new Date(timeMs).getTime()));
  return isValid ? timeFormat.formatRange(startMs, endMs) : "An invalid time";
}

function describeBooking({ roomCode, startMs, endMs }: BookingRequest): string {
  return `You booked ${roomCode} for ${formatInterval(startMs, endMs)}.`;
}

/** Shows the outcome of `mutation` in place of earlier ones, and returns whether it committed. */
async function reportOutcome(mutation: Promise<unknown>, confirmation: string): Promise<boolean> {
  notice.textContent = notice.className = "";
  try {
    await mutation;
    showSuccess(confirmation);
    return true;
  } catch (error) {
    showFailure(error);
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

/** A direction override in a user's text ends with this element. */
function isolateText(text: string): HTMLElement {
  return Object.assign(document.createElement("bdi"), { textContent: text });
}

function renderBooking({ id, title, organizer, startMs, endMs, isCheckedIn }: BookingsRow): HTMLElement {
  const item = document.createElement("li");
  item.dataset.id = String(id);
  const interval = formatInterval(startMs, endMs);
  item.append(`${interval}: `, isolateText(title), " (", isolateText(organizer), ")");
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

/** Keeps each item that is unchanged, so that it keeps the focus and a click in progress. */
function showItems(list: HTMLElement, items: HTMLElement[]): void {
  const oldItems = Array.from(list.childNodes);
  for (const [index, item] of items.entries()) {
    const oldItem = oldItems[index];
    if (oldItem === undefined) list.append(item);
    else if (!oldItem.isEqualNode(item)) oldItem.replaceWith(item);
  }
  for (const oldItem of oldItems.slice(items.length)) oldItem.remove();
}

function renderBookings(): void {
  if (shownBookings === undefined) bookingList.textContent = "This meeting room's schedule has not loaded.";
  else showItems(bookingList, shownBookings.map(renderBooking));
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
  const schedule = new LiveQuery(client, listBookings({ roomCode, fromMs: Date.now() }));
  return monitor.watchList(schedule, () => showBookings(schedule.getSnapshot().result));
}

let selection: { roomCode: string; unsubscribe?: () => void } = { roomCode: "" };

function selectMeetingRoom(): void {
  const roomCode = roomSelect.value;
  if (roomCode === selection.roomCode) return;
  selection.unsubscribe?.();
  showBookings(undefined);
  selection = roomCode === "" ? { roomCode } : { roomCode, unsubscribe: watchSchedule(roomCode) };
}

const meetingRooms = new LiveQuery(client, listMeetingRooms());
monitor.watchList(meetingRooms, () => {
  const { status, result: rows } = meetingRooms.getSnapshot();
  if (status !== "live") return;
  const isFirstLoad = roomSelect.options.length === 0;
  const selectedCode = isFirstLoad ? unconfirmedBookings[0]?.roomCode : selection.roomCode;
  const options = rows.map(({ code, name, seats, hasScreen }) => {
    const label = `${code}: ${name} (${seats} seats${hasScreen ? ", screen" : ""})`;
    return new Option(label, code, false, code === selectedCode);
  });
  // Only the first load may choose a meeting room for the user.
  if (!isFirstLoad && !options.some((option) => option.selected)) {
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
  fieldset.disabled = true;
  const outcome = reportOutcome(client.mutate(bookRoom(request)), describeBooking(request));
  // Only a saved mutation gets an outcome after a reload, which removes the key.
  await Promise.allSettled([
    client.saveState().then(() => localStorage.setItem(getUnconfirmedKey(request), "")),
  ]);
  // The title is required, so the form cannot be sent again by accident once it is empty.
  if (await outcome) (form.elements.namedItem("title") as HTMLInputElement).value = "";
  localStorage.removeItem(getUnconfirmedKey(request));
  fieldset.disabled = false;
};

await client.join(inbox(subject), {
  onEvent(event) {
    if (event.name === "released")
      showWarning('"', isolateText(event.data.title), '" was released: nobody checked in.');
  },
});
