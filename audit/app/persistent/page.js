// Runs the client in a tab. The audit adds the function `sendReport` through the DevTools protocol.

import * as library from "/library/index.js";
import { startClient } from "./client.js";

const configuration = JSON.parse(new URLSearchParams(location.search).get("configuration"));
window.closeClient = await startClient(
  library,
  window[configuration.storage],
  configuration,
  window.sendReport,
);
