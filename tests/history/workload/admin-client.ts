import { execFile } from "node:child_process";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import type { Administration, Read } from "../history.js";
import type { Random } from "../support.js";
import type { Endpoint } from "./endpoint.js";
import { FULL_TEXT_INTEGRITY_CHECK, FULL_TEXT_STATEMENTS } from "./full-text.js";
import { HttpStream } from "./http-stream.js";
import { buildLargeTableStatements, LARGE_TABLE_ERRORS_QUERY } from "./large-table.js";
import type { Recorder } from "./recorder.js";
import { buildStateQuery, decodeState, SCHEMA_STATEMENTS, WRITE_IDS_QUERY } from "./schema.js";
import { decodeResult, findError } from "./sql-client.js";
import { createSessionId } from "./stream.js";

/** Creating a fork is a read of its parent, whose result any later read of the fork reveals. */
export interface Fork {
  name: string;
  creation: Read;
}

/** Runs administration requests on random nodes and records them. */
export class AdminClient {
  readonly forks: Fork[] = [];

  constructor(
    private readonly endpoints: Endpoint[],
    private readonly recorder: Recorder,
    private readonly random: Random,
    /** The size of each database's large table. 0 omits the table. */
    private readonly largeRowCount: number,
    private readonly useFullText: boolean,
  ) {}

  async listRegions(): Promise<string[]> {
    const { body, error } = await this.drawEndpoint().sendRequest("GET", "/admin/v1/nodes");
    if (error) throw new Error(`GET /admin/v1/nodes failed: ${JSON.stringify(error)}`);
    const { nodes } = JSON.parse(body.toString()) as { nodes: { region: string }[] };
    return [...new Set(nodes.map(({ region }) => region))].sort();
  }

  /** Idempotent. Returns whether the database and its schema exist. */
  async createDatabase(
    database: string,
    region: string,
    extraStatements: string[],
  ): Promise<boolean> {
    const { fields } = await this.sendRequest("PUT", database, "", { primary_region: region });
    let error = findError(await this.executeBatch(database, SCHEMA_STATEMENTS));
    const statements = [
      ...extraStatements,
      ...(this.largeRowCount > 0 ? buildLargeTableStatements(this.largeRowCount) : []),
      ...(this.useFullText ? FULL_TEXT_STATEMENTS : []),
    ];
    for (const sql of statements) error ??= findError(await this.executeBatch(database, [sql]));
    if (error) console.error(`creating ${database} failed:`, fields.error ?? error);
    return !error;
  }

  async runMaintenance(database: string, sql: string): Promise<void> {
    const endpoint = this.drawEndpoint();
    const start = performance.now();
    const error = findError(await this.executeBatch(database, [sql], endpoint));
    const fields = { database, node: endpoint.url, start, end: performance.now(), error };
    this.recorder.recordEvent({ type: "maintenance", sql, ...fields });
  }

  async sleepDatabase(database: string): Promise<void> {
    const body = { drop_cache: this.random.drawBoolean() };
    const { fields } = await this.sendRequest("POST", database, "/sleep", body);
    this.recorder.recordEvent({ type: "sleep", ...fields });
  }

  async moveDatabase(database: string, region: string): Promise<void> {
    const { fields } = await this.sendRequest("PATCH", database, "", { primary_region: region });
    this.recorder.recordEvent({ type: "move", ...fields });
  }

  async verifyDatabase(database: string): Promise<void> {
    const { fields } = await this.sendRequest("POST", database, "/verify");
    this.recorder.recordEvent({ type: "verify", ...fields });
  }

  async forkDatabase(database: string, token?: string): Promise<void> {
    const name = createSessionId(`${database}-fork`);
    const { fields } = await this.sendRequest("PUT", name, "", { fork_from: { database, token } });
    const creation: Read = {
      type: "read",
      source: "fork",
      ...fields,
      database,
      token,
      snapshot: name,
    };
    if (creation.error) {
      this.recorder.recordEvent(creation);
      return;
    }
    this.forks.push({ name, creation });
    const { results } = await this.executeBatch(name, [buildStateQuery(50)]);
    this.recorder.recordEvent({ ...creation, ...decodeResult(results[0]) });
  }

  /** Returns the write ids in the export, if it succeeded. A fork passes its `creation`. */
  async exportDatabase(database: string, creation?: Read): Promise<number[] | undefined> {
    const { fields, body } = await this.sendRequest("GET", database, "/export");
    const { writeIds, ...contents }: ExportContents = fields.error
      ? {}
      : await inspectExport(body, this.largeRowCount > 0, this.useFullText);
    const read: Read = creation ?? { type: "read", source: "export", ...fields };
    this.recorder.recordEvent({ ...read, ...contents, error: fields.error });
    return writeIds;
  }

  private drawEndpoint(): Endpoint {
    return this.random.drawElement(this.endpoints);
  }

  private executeBatch(database: string, statements: string[], endpoint = this.drawEndpoint()) {
    const stream = new HttpStream(endpoint, database, "pipeline");
    return stream.executeStatements(statements, { isConditional: true, isLast: true });
  }

  private async sendRequest(method: string, database: string, suffix: string, request?: object) {
    const endpoint = this.drawEndpoint();
    const path = `/admin/v1/databases/${database}${suffix}`;
    const start = performance.now();
    const { body, error } = await endpoint.sendRequest(method, path, request);
    const fields: Omit<Administration, "type"> = {
      database,
      node: endpoint.url,
      start,
      end: performance.now(),
      error,
    };
    return { fields, body };
  }
}

type ExportContents = Pick<Read, "state" | "integrity"> & { writeIds?: number[] };

/** Reads an exported file with the `sqlite3` command, which shares no code with the server's VFS. */
async function inspectExport(
  contents: Buffer,
  hasLargeTable: boolean,
  hasFullText: boolean,
): Promise<ExportContents> {
  const directory = await mkdtemp(join(tmpdir(), "wakedb-export-"));
  const path = join(directory, "export.db");
  const integrityQuery = `SELECT replace(group_concat(integrity_check), char(10), ' ') FROM (
    SELECT * FROM pragma_integrity_check
    ${hasLargeTable ? `UNION ALL ${LARGE_TABLE_ERRORS_QUERY}` : ""})`;
  const queries = [integrityQuery, buildStateQuery(50), WRITE_IDS_QUERY];
  if (hasFullText) queries.push(FULL_TEXT_INTEGRITY_CHECK);
  try {
    await writeFile(path, contents);
    const { stdout } = await promisify(execFile)(
      "sqlite3",
      ["-list", "-noheader", path, ...queries],
      { maxBuffer: Infinity },
    );
    const [integrity, stateRow = "", ...writeIds] = stdout.trimEnd().split("\n");
    const state = decodeState(stateRow.split("|").map(Number));
    return { integrity, state, writeIds: writeIds.map(Number) };
  } catch (error) {
    return { integrity: String(error) };
  } finally {
    await rm(directory, { recursive: true });
  }
}
