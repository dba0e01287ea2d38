// Runs the client in Node. The only argument is its configuration in JSON. SIGTERM closes the client.

import { writeSync } from "node:fs";
import { readFile, rename, writeFile } from "node:fs/promises";
import { startClient } from "./client.js";

const configuration = JSON.parse(process.argv[2]);
const library = await import(configuration.libraryUrl);
const getPath = (key) => `${configuration.directory}/${key}.json`;
const keyValueStorage = {
  getItem: (key) =>
    readFile(getPath(key), "utf8").catch((error) => (error.code === "ENOENT" ? null : Promise.reject(error))),
  async setItem(key, value) {
    await writeFile(`${getPath(key)}.new`, value, { flush: true });
    await rename(`${getPath(key)}.new`, getPath(key));
  },
};
const storage =
  configuration.storage === "files" ? new library.FileStorage(configuration.directory) : keyValueStorage;
const closeClient = await startClient(library, storage, configuration, (line) => writeSync(1, `${line}\n`));
process.on("SIGTERM", () => closeClient().then(() => process.exit(0)));
