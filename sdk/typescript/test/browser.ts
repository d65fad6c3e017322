// Runs page.ts in the machine's own Chromium.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { text } from "node:stream/consumers";

import { build } from "esbuild";

import { here, serve } from "./devnet.js";

/** One that is named in QUILLWAY_CHROMIUM is returned even if it is absent, so that the test fails rather than skips. */
export function findChromium(): string | undefined {
  const onPath = (name: string) => process.env.PATH?.split(delimiter).some((folder) => existsSync(join(folder, name)));
  return process.env.QUILLWAY_CHROMIUM || ["chromium", "chromium-browser", "google-chrome"].find(onPath);
}

/** Returns what the page posts back. Its origin is not the gateways', as a wallet's would not be. */
export async function runInBrowser(chromium: string, dir: string, query: Record<string, string>): Promise<unknown> {
  const bundle = await build({ entryPoints: [here("test/page.ts")], bundle: true, format: "esm", write: false });
  const { url, server } = await serve(async (request, response) => {
    if (request.method === "POST") server.emit("report", JSON.parse(await text(request)));
    const isScript = request.url === "/page.js";
    response.setHeader("Content-Type", isScript ? "text/javascript" : "text/html");
    response.end(isScript ? bundle.outputFiles[0]!.text : '<script type="module" src="/page.js"></script>');
  });
  const flags = ["--headless", "--disable-background-networking", `--user-data-dir=${join(dir, "chromium")}`];
  if (process.getuid?.() === 0) flags.push("--no-sandbox"); // which cannot start as root
  const browser = spawn(chromium, [...flags, `${url}/?${new URLSearchParams(query)}`], { stdio: "ignore" });
  const exited = once(browser, "close");
  process.on("exit", () => browser.kill());
  try {
    return (await Promise.race([once(server, "report"), exited.then((how) => [`Chromium exited: ${how}`])]))[0];
  } finally {
    server.close().closeAllConnections();
    browser.kill();
    await exited;
  }
}
