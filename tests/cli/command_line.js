import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";

import { startCluster } from "../e2e/support/cluster.js";
import { TestEnvironment, waitUntil, WAKEDB_PATH } from "../e2e/support/processes.js";

/** Runs commands in a temporary directory. */
export class CommandLine {
  constructor(context, variables, executable = WAKEDB_PATH) {
    this.context = context;
    this.executable = executable;
    this.directory = new TestEnvironment(context).directory;
    this.options = { cwd: this.directory, env: { ...process.env, ...variables }, encoding: "utf8" };
  }

  static async startWithCluster(context, regions = "us") {
    const cluster = await startCluster(
      context,
      `--regions=${regions}`,
      "--nodes-per-region=1",
      "--store-profile=local",
    );
    return Object.assign(new CommandLine(context, { WAKEDB_URL: cluster.nodes[0].url }), {
      cluster,
    });
  }

  /** Requires success, and returns stdout. */
  runProgram(executable, args, input = "") {
    const result = spawnSync(executable, args, { ...this.options, input });
    assert.equal(
      result.status,
      0,
      `${executable} ${args.join(" ")}: ${result.error ?? result.stderr}`,
    );
    return result.stdout;
  }

  runWakedb(command, input) {
    return this.runProgram(this.executable, command.split(" "), input);
  }

  runJson(command, input) {
    return JSON.parse(this.runWakedb(`${command} --json`, input));
  }

  expectFailure(command, expectedError, input = "") {
    const result = spawnSync(this.executable, command.split(" "), { ...this.options, input });
    assert.ok(result.status > 0, `${command} exited with ${result.status}`);
    assert.match(result.stderr, expectedError);
  }

  /** Starts a program with which the test exchanges text. */
  startInteractive(executable, ...args) {
    const child = spawn(executable, args, this.options);
    this.context.after(() => child.kill("SIGKILL"));
    let output = "";
    child.stdout.setEncoding("utf8").on("data", (text) => (output += text));
    const exchangeText = async (input, expected) => {
      child.stdin.write(input);
      await waitUntil(
        `the output matches ${expected}`,
        () => assert.match(output, expected) ?? true,
      );
      output = "";
    };
    return { child, exited: once(child, "exit"), exchangeText };
  }

  startOnTerminal(command) {
    return this.startInteractive(
      "script",
      "-qec",
      `exec "${this.executable}" ${command}`,
      "/dev/null",
    );
  }
}
