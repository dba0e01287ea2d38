// One process of the peer in `fan-out`: Bun's WebSocket publish/subscribe, with no log, order or resume.
//
// It prints the listeners' port and the publisher's port, and exits when its standard input ends.

const { isText, batchMs, certificateFile, keyFile } = JSON.parse(Bun.argv[2]);

const server = Bun.serve({
  hostname: "127.0.0.1",
  port: 0,
  tls: certificateFile ? { cert: Bun.file(certificateFile), key: Bun.file(keyFile) } : undefined,
  fetch(request, server) {
    const parameters = new URL(request.url).searchParams;
    server.upgrade(request, { data: [Number(parameters.get("start")), Number(parameters.get("end"))] });
  },
  websocket: {
    perMessageDeflate: false,
    sendPings: false,
    idleTimeout: 0,
    // Bun drops a listener's messages past this limit.
    backpressureLimit: 2 ** 30,
    open(socket) {
      for (let room = socket.data[0]; room < socket.data[1]; room++) socket.subscribe(String(room));
      socket.send("");
    },
    message() {},
  },
});

let pendingText = "";

// What is published in one turn of the event loop shares each listener's write.
function publishPending() {
  const lines = pendingText.split("\n");
  pendingText = lines.pop();
  for (const line of lines) {
    const [room, base64] = line.split(" ");
    const data = Buffer.from(base64, "base64");
    server.publish(room, isText ? data.toString() : data);
  }
}

const publisher = Bun.listen({
  hostname: "127.0.0.1",
  port: 0,
  socket: {
    data(_socket, bytes) {
      pendingText += bytes.toString("latin1");
      if (batchMs === 0) publishPending();
    },
  },
});
if (batchMs > 0) setInterval(publishPending, batchMs);

console.log(server.port, publisher.port);
await Bun.stdin.text();
process.exit(0);
