import assert from "node:assert/strict";
import { test } from "node:test";
import { listNonEphemeralPorts } from "./ports.js";

void test("server ports exclude an ephemeral range that starts at 16384", () => {
  const ports = listNonEphemeralPorts("16384\t60999\n");
  assert.deepEqual(
    ports.filter((port) => port >= 16_383 && port <= 61_000),
    [16_383, 61_000],
  );
});

void test("server ports exclude those that fetch() blocks", () => {
  assert.equal(listNonEphemeralPorts("32768\t60999\n")[0], 10_081);
});

void test("an ephemeral range that covers all ports is an error", () => {
  assert.throws(() => listNonEphemeralPorts("1024\t65535\n"), /1024 to 65535/);
});
