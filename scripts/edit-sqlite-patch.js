#!/usr/bin/env node
// Usage: scripts/edit-sqlite-patch.js open|refresh GROUP/NAME.patch
//
// `open` writes SQLite with the series up to and including that patch to build/sqlite-patch/sqlite3.c.
// `refresh` replaces the patch's hunks with the edits in that file, and keeps its description.
// A new patch starts as a description and a line in src/sandbox/guest/patches/series.

import { execFileSync, spawnSync } from "node:child_process";
import { copyFileSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";

process.chdir(new URL("..", import.meta.url).pathname);
const [command, name] = process.argv.slice(2);
const guestDirectory = "src/sandbox/guest";
const patchPath = `${guestDirectory}/patches/${name}`;
const workDirectory = "build/sqlite-patch";
const originalPath = `${workDirectory}/original.c`;
const editedPath = `${workDirectory}/sqlite3.c`;
const namePath = `${workDirectory}/name`;

const readLines = (path) => readFileSync(path, "latin1").split("\n");

// Each change replaces the lines [start, end) of the original.
function listChanges() {
  const { stdout } = spawnSync("diff", ["-U0", originalPath, editedPath], { encoding: "latin1" });
  return [...stdout.matchAll(/^@@ -(\d+)(?:,(\d+))? .*\n((?:[-+].*\n)+)/gm)].map(
    ([, line, count = "1", text]) => {
      const start = Number(line) - (count === "0" ? 0 : 1);
      return { start, end: start + Number(count), lines: text.slice(0, -1).split("\n") };
    },
  );
}

// Each hunk gets the least context with which it matches once, so an offset cannot misplace it.
function listHunks(original) {
  const text = `\n${original.join("\n")}\n`;
  const hunks = [];
  function addHunk({ start, end, lines }) {
    let context = 0;
    let pattern;
    do pattern = `\n${original.slice(start - ++context, end + context).join("\n")}\n`;
    while (text.indexOf(pattern) !== text.lastIndexOf(pattern));
    const previous = hunks.at(-1);
    if (!previous || previous.end + previous.context <= start - context)
      return hunks.push({ start, end, lines, context });
    const gap = original.slice(previous.end, start).map((line) => ` ${line}`);
    return addHunk({ start: hunks.pop().start, end, lines: [...previous.lines, ...gap, ...lines] });
  }
  listChanges().forEach(addHunk);
  return hunks;
}

function formatHunks() {
  const original = readLines(originalPath);
  const getContext = (start, end) => original.slice(start, end).map((line) => ` ${line}`);
  let shift = 0;
  return listHunks(original).flatMap(({ start, end, lines, context }) => {
    const body = [
      ...getContext(start - context, start),
      ...lines,
      ...getContext(end, end + context),
    ];
    const oldCount = body.filter((line) => line[0] !== "+").length;
    const newCount = body.filter((line) => line[0] !== "-").length;
    const scopePattern = /^(?:case|struct) (\w+)|^\w[^(;]*\b(\w+)\(/;
    const scope = original.slice(0, start).findLast((line) => scopePattern.test(line));
    const [, label, functionName] = scope.match(scopePattern);
    const first = start - context + 1;
    const header = `@@ -${first},${oldCount} +${first + shift},${newCount} @@ ${label ?? functionName}`;
    shift += newCount - oldCount;
    return [header, ...body];
  });
}

if (command === "open" && readLines(`${guestDirectory}/patches/series`).includes(name)) {
  mkdirSync(workDirectory, { recursive: true });
  execFileSync(`${guestDirectory}/apply-patches`, [".deps/sqlite/sqlite3.c", originalPath, name]);
  copyFileSync(originalPath, editedPath);
  writeFileSync(namePath, name);
  // A hunk that does not apply is left in sqlite3.c.rej.
  if (readLines(patchPath).includes("--- a/sqlite3.c"))
    spawnSync("patch", ["--fuzz=0", "--force", editedPath, patchPath], { stdio: "inherit" });
  console.log(`Edit ${editedPath}, then run: scripts/edit-sqlite-patch.js refresh ${name}`);
} else if (command === "refresh" && readLines(namePath)[0] === name) {
  const description = readFileSync(patchPath, "latin1").split("--- a/sqlite3.c\n")[0].trimEnd();
  const lines = [description, "", "--- a/sqlite3.c", "+++ b/sqlite3.c", ...formatHunks(), ""];
  writeFileSync(patchPath, lines.join("\n"), "latin1");
} else {
  console.error(
    "Expected `open` with a patch of patches/series, or `refresh` with the open patch.",
  );
  process.exitCode = 2;
}
