import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

import { waitUntil } from "./processes.js";

// No unique constraint, so that a write that is applied twice is visible.
export const CREATE_WRITES = "CREATE TABLE writes (id INTEGER, payload BLOB)";
export const SELECT_WRITE_IDS = "SELECT id FROM writes";
export const REFUSAL_CODES = ["UNAVAILABLE", "OVERLOADED", "TIMEOUT", "FENCED"];

/** Inserts unique ids and records the outcome of each insert. */
export class WriteLoad {
  acknowledgedIds = [];
  unknownOutcomeIds = [];
  #nextId = 1;
  #isStopped = false;
  #writers = [];

  constructor(context) {
    context.after(() => void (this.#isStopped = true));
  }

  async insertRow(client) {
    const id = this.#nextId++;
    try {
      await client.execute("INSERT INTO writes VALUES (?, randomblob(300))", [id]);
      this.acknowledgedIds.push(id);
    } catch (error) {
      if (!REFUSAL_CODES.includes(error.code)) this.unknownOutcomeIds.push(id);
      await sleep(50);
    }
  }

  /** Starts one sequential writer per client. */
  startWriters(clients) {
    const runWriter = async (client) => {
      for (; !this.#isStopped; await sleep(2)) await this.insertRow(client);
    };
    this.#writers.push(...clients.map(runWriter));
  }

  async stopWriters() {
    this.#isStopped = true;
    await Promise.all(this.#writers);
  }

  waitForAcknowledgements(additionalCount) {
    const count = this.acknowledgedIds.length + additionalCount;
    return waitUntil(
      `${count} writes are acknowledged`,
      () => this.acknowledgedIds.length >= count,
    );
  }

  /** Checks the ids that a read returned after stopWriters(). */
  checkStoredIds(storedIds) {
    const stored = new Set(storedIds);
    const permitted = new Set([...this.acknowledgedIds, ...this.unknownOutcomeIds]);
    const lostIds = this.acknowledgedIds.filter((id) => !stored.has(id));
    const refusedIds = storedIds.filter((id) => !permitted.has(id));
    assert.equal(lostIds.length, 0, `acknowledged writes are lost: ${lostIds}`);
    assert.equal(refusedIds.length, 0, `refused writes are stored: ${refusedIds}`);
    assert.equal(storedIds.length, stored.size, "a write is stored twice");
  }
}
