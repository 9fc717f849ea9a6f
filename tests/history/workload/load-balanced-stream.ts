import type { Random } from "../support.js";
import type { Endpoint } from "./endpoint.js";
import { HttpStream } from "./http-stream.js";
import { findError } from "./sql-client.js";
import type { Reply, RequestOptions } from "./stream.js";

const MAX_ATTEMPT_COUNT = 4;

/**
 * Sends each baton to a random node, and keeps it after an error, so that the stream is resumed.
 * It repeats a failed statement of a transaction, which must neither run twice nor commit alone.
 */
export class LoadBalancedStream extends HttpStream {
  private isInTransaction = false;

  constructor(
    private readonly endpoints: Endpoint[],
    database: string,
    private readonly random: Random,
  ) {
    super(random.drawElement(endpoints), database, "pipeline");
  }

  override async executeStatements(statements: string[], options: RequestOptions): Promise<Reply> {
    const lastStatement = statements.at(-1) ?? "";
    if (["COMMIT", "ROLLBACK"].includes(lastStatement)) this.isInTransaction = false;
    const executeOnRandomNode = () => {
      this.endpoint = this.random.drawElement(this.endpoints);
      return super.executeStatements(statements, options);
    };
    const firstReply = await executeOnRandomNode();
    if (!findError(firstReply)) {
      this.isInTransaction ||= lastStatement.startsWith("BEGIN");
      return firstReply;
    }
    for (let count = 1; this.isInTransaction && count < MAX_ATTEMPT_COUNT; count++) {
      const reply = await executeOnRandomNode();
      if (!findError(reply)) return reply;
    }
    return firstReply;
  }

  /** Ends any transaction after an error. Returns whether the stream is still usable. */
  async rollBackTransaction(): Promise<boolean> {
    const error = findError(await this.executeStatements(["ROLLBACK"], {}));
    return !error || error.message.includes("no transaction is active");
  }
}
