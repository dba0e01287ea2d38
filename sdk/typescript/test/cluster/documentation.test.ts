// Runs the examples of pages under docs/, as they stand there.
//
// A `console` block holds commands after `$ `, each followed by its output, which may end in `...`. A code block
// whose first line is the comment `Save as FILE` or `Append to FILE` is written to that file.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test, vi } from "vitest";
import { launchBrowser } from "./browser.ts";
import { LocalCluster, REPOSITORY_DIRECTORY, TEST_TIMEOUT_MS, WAIT_OPTIONS } from "./local-cluster.ts";
import { Shell } from "./shell.ts";

vi.setConfig({ testTimeout: TEST_TIMEOUT_MS });

/** The test lets `curlew dev` choose a free port in place of this one. */
const DOCUMENTED_URL = "http://127.0.0.1:7400";
const DEV_COMMAND = "curlew dev --port 7400";

function readBlocks(pageName: string): { language: string; code: string }[] {
  const page = readFileSync(join(REPOSITORY_DIRECTORY, "docs", pageName), "utf8");
  return Array.from(page.matchAll(/^```(\w*)\n(.*?)^```$/gms), ([, language = "", code = ""]) => ({
    language,
    code,
  }));
}

/** Returns the `curlew dev` that the page starts, if any. */
async function runPage(shell: Shell, pageName: string): Promise<LocalCluster | undefined> {
  let cluster: LocalCluster | undefined;
  let url = DOCUMENTED_URL;
  let commandCount = 0;
  const countDeploys = () => cluster?.notices.filter((line) => line === "deployed").length ?? 0;
  for (const block of readBlocks(pageName)) {
    const code = block.code.replaceAll(DOCUMENTED_URL, url);
    const [, verb, path] = /^(?:\/\/|#) (Save as|Append to) (\S+)\n/.exec(code) ?? [];
    if (path) {
      const deployCount = countDeploys();
      shell.writeFile(path, code, verb === "Append to" ? "a" : "w");
      if (cluster && path === "app.ts")
        await expect.poll(countDeploys, WAIT_OPTIONS).toBeGreaterThan(deployCount);
    }
    for (const entry of block.language === "console" ? code.split(/^\$ /m).slice(1) : []) {
      const [command = "", ...outputLines] = entry.trimEnd().split("\n");
      commandCount++;
      if (command === DEV_COMMAND) {
        cluster = new LocalCluster(["dev"], { cwd: shell.directory, env: shell.environment });
        onTestFinished(() => cluster?.stop());
        url = await cluster.firstLine;
        await expect.poll(countDeploys, WAIT_OPTIONS).toBe(1);
        continue;
      }
      const [output, expected] = [await shell.runSuccessful(command), outputLines.join("\n")];
      expect(expected.endsWith("...") ? `${output.slice(0, expected.length - 3)}...` : output, command).toBe(
        expected,
      );
    }
  }
  expect(commandCount).toBeGreaterThan(0);
  return cluster;
}

test("the tutorial runs with installed packages, its code has no type error, and its page is live", async () => {
  const shell = new Shell();
  const cluster = await runPage(shell, "guide/tutorial.md");
  await shell.runSuccessful("mypy --strict --python-executable .venv/bin/python complete.py");
  await shell.runSuccessful("cd ../todo && tsc && tsc -p web && curlew codegen --output web/api.ts --check");

  const pageUrl = (await cluster?.waitForPageUrl()) as string;
  const browser = await launchBrowser();
  const [annPage, bobPage] = [await browser.newPage(), await browser.newPage()];
  await Promise.all([annPage.goto(pageUrl), bobPage.goto(`${pageUrl}?user=bob`)]);
  await bobPage.getByText("Water the plants (ann)").waitFor(WAIT_OPTIONS);
  await bobPage.getByLabel("Title").fill("<b>Cook</b>");
  await bobPage.getByRole("button").click();
  await annPage.getByText("<b>Cook</b> (bob)").waitFor(WAIT_OPTIONS);

  const getStatus = (path: string, options = "") =>
    shell.runSuccessful(`curl -s -o /dev/null -w '%{http_code}' --path-as-is ${options} '${pageUrl}${path}'`);
  expect(await getStatus("config.json?subject=eve&role=member")).toBe("200");
  expect(await getStatus("config.json?subject=eve&role=admin")).toBe("403");
  expect(await getStatus("config.json?subject=eve", "-H 'Host: other.example'")).toBe("403");
  expect(await getStatus("../tsconfig.json")).toBe("404");
});

test.each([
  ["testing.md", "counter"],
  ["actions.md", "shop"],
  ["endpoints.md", "hooks"],
  ["secrets.md", "links"],
  ["presence.md", "fleet"],
  ["rate-limits.md", "pins"],
  ["recipes/nearest-couriers.md", "nearest"],
  ["recipes/workflow.md", "workflow"],
  ["recipes/expiring-data.md", "expiry"],
])("the example of %s passes and has no type error", async (pageName, directory) => {
  const shell = new Shell();
  await runPage(shell, `guide/${pageName}`);
  await shell.runSuccessful(
    `cd ${directory} && curlew vendor && cp $CURLEW_SOURCE/examples/starter/tsconfig.json . && tsc`,
  );
});

test("the example of recipes/analytics.md prints its report", async () => {
  await runPage(new Shell(), "guide/recipes/analytics.md");
});

test("the examples of the reference pages are valid declarations without a type error", async () => {
  const shell = new Shell();
  await shell.runSuccessful("curlew new . && rm app.test.ts");
  const names = "AppError, mutation, type MutationContext, publishTo, query, room, type Row, t, table, task";
  const blocks = ["guide/application.md", "guide/schema.md", "guide/tasks.md"].flatMap(readBlocks);
  for (const [index, { code }] of blocks.filter(({ language }) => language === "ts").entries()) {
    const imports = code.includes("@curlew/server") ? "" : `import { ${names} } from "@curlew/server";\n`;
    shell.writeFile(`example${index}/app.ts`, imports + code);
    await shell.runSuccessful(`curlew codegen example${index} --output example${index}/api.py`);
  }
  await shell.runSuccessful("tsc");
});
