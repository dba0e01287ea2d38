// Announcements to many listeners at once. The benchmark's `fan-out` and `hot-room` profiles send them.

import { mutation, room, t } from "@curlew/server";

/** `channel:ID` gets every announcement on that channel. */
export const channel = room({
  key: t.int(),
  events: { posted: t.object({ index: t.int(), text: t.string() }) },
  access: ["driver", "dispatcher"],
});

/** `index` is the sender's own numbering, by which listeners can refer to an announcement. */
export const announce = mutation({
  args: { channelId: t.int(), index: t.int(), text: t.string() },
  access: ["dispatcher"],
  handler(ctx, { channelId, index, text }) {
    ctx.emit(channel, channelId, "posted", { index, text });
  },
});
