// The page: one meeting room's live schedule, and a form that books it. Open it with ?user=NAME to be somebody else.

import { CurlewClient, LiveList } from "@curlew/client";
import {
  type BookingsRow,
  bookRoom,
  cancelBooking,
  checkIn,
  inbox,
  listBookings,
  listMeetingRooms,
  schedule,
} from "./api";

const subject = new URLSearchParams(location.search).get("user") ?? "ann";
const form = document.querySelector("form") as HTMLFormElement;
const roomSelect = document.querySelector("select") as HTMLSelectElement;
const notice = document.querySelector("p") as HTMLElement;
const timeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

// Only `curlew dev` has this endpoint. In production, your login service issues the token.
const configUrl = `/config.json?${new URLSearchParams({ subject, role: "staff" })}`;
const fetchConfig = async (): Promise<{ urls: string[]; token: string }> => (await fetch(configUrl)).json();
const client = new CurlewClient({
  urls: (await fetchConfig()).urls,
  token: async () => (await fetchConfig()).token,
});

async function showOutcome(call: Promise<unknown>): Promise<void> {
  notice.textContent = "";
  await call.catch((error: Error) => notice.replaceChildren(error.message));
}

function createButton(label: string, mutate: () => Promise<unknown>): HTMLElement {
  return Object.assign(document.createElement("button"), {
    textContent: label,
    onclick: () => showOutcome(mutate()),
  });
}

function renderBooking({ id, title, organizer, startMs, endMs, isCheckedIn }: BookingsRow): HTMLElement {
  const item = document.createElement("li");
  item.append(`${timeFormat.formatRange(startMs, endMs)}: ${title} (${organizer})`);
  if (organizer !== subject) return item;
  if (!isCheckedIn) item.append(createButton("Check in", () => client.mutate(checkIn({ id }))));
  item.append(createButton("Cancel", () => client.mutate(cancelBooking({ id }))));
  return item;
}

/** Keeps the page's list current, until the returned function is called. */
function showSchedule(roomCode: string): () => void {
  const fromMs = Date.now();
  const list = new LiveList(client, {
    rooms: schedule(roomCode),
    query: listBookings({ roomCode, fromMs }),
    table: "bookings",
    filter: (booking) => booking.endMs > fromMs,
    orderBy: ["startMs"],
  });
  return list.subscribe(() => {
    const { rows, error } = list.getSnapshot();
    document.querySelector("ul")?.replaceChildren(...rows.map(renderBooking));
    if (error instanceof Error) notice.textContent = error.message;
  });
}

for (const { code, name, seats, hasScreen } of await client.query(listMeetingRooms())) {
  roomSelect.add(new Option(`${name} (${seats} seats${hasScreen ? ", screen" : ""})`, code));
}
if (roomSelect.length === 0)
  notice.textContent = "Run `curlew import meetingRooms meeting-rooms.csv`, and reload.";

let unsubscribe = roomSelect.length > 0 ? showSchedule(roomSelect.value) : undefined;
roomSelect.onchange = () => {
  unsubscribe?.();
  unsubscribe = showSchedule(roomSelect.value);
};

form.onsubmit = (event) => {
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
  void showOutcome(client.mutate(bookRoom(request)));
};

await client.join(inbox(subject), {
  onEvent(event) {
    if (event.name === "released")
      notice.textContent = `"${event.data.title}" was released: nobody checked in.`;
  },
});
