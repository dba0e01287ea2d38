// A TCP proxy between one client and one node, which can lose traffic without closing a socket.

import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";

export interface Link {
  dropsRequests: boolean;
  dropsReplies: boolean;
  /** Closes both of its sockets. */
  destroy(): void;
}

export class NodeProxy {
  readonly links = new Set<Link>();
  isRefusing = false;
  private readonly server = createServer({ noDelay: true }, (socket) => this.acceptSocket(socket));

  constructor(public targetUrl: string) {}

  /** Returns the URL for the client. */
  async listen(): Promise<string> {
    await once(this.server.listen(0, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  close(): void {
    this.server.close();
    for (const link of this.links) link.destroy();
  }

  private acceptSocket(client: Socket): void {
    if (this.isRefusing) {
      client.destroy();
      return;
    }
    const { hostname, port } = new URL(this.targetUrl);
    const node = connect({ host: hostname, port: Number(port), noDelay: true });
    const link: Link = {
      dropsRequests: false,
      dropsReplies: false,
      destroy: () => {
        this.links.delete(link);
        client.destroy();
        node.destroy();
      },
    };
    this.links.add(link);
    const forwardBytes = (source: Socket, target: Socket, isDropped: () => boolean) => {
      source.on("data", (bytes) => isDropped() || target.write(bytes));
      source.on("close", () => isDropped() || target.end());
      // `close` follows.
      source.on("error", () => {});
    };
    forwardBytes(client, node, () => link.dropsRequests);
    forwardBytes(node, client, () => link.dropsReplies);
  }
}
