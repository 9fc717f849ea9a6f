import { createWriteStream, type WriteStream } from "node:fs";
import { finished } from "node:stream/promises";
import { type HistoryEvent, isOperation } from "../history.js";

export function selectHigherToken(left?: string, right?: string): string | undefined {
  return (left ?? "") > (right ?? "") ? left : right;
}

/** Writes the history file, and holds the state that all clients share. */
export class Recorder {
  readonly highestTokens = new Map<string, string | undefined>();
  private readonly output: WriteStream;
  private writeCount = 0;

  constructor(path: string) {
    this.output = createWriteStream(path);
  }

  allocateWriteId(): number {
    return ++this.writeCount;
  }

  recordEvent(event: HistoryEvent): void {
    this.output.write(JSON.stringify(event) + "\n");
    if (!isOperation(event)) return;
    const { database, token } = event;
    this.highestTokens.set(database, selectHigherToken(token, this.highestTokens.get(database)));
  }

  async close(): Promise<void> {
    await finished(this.output.end());
  }
}
