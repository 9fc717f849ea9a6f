const TOKEN_PATTERN = new RegExp(
  [
    /--[^\n]*|\/\*[^]*?(?:\*\/|$)/,
    /'[^']*'?|"[^"]*"?|`[^`]*`?|\[[^\]]*\]?/,
    /\?\d*|[:@]?[\w$\x80-\uffff]+|[^]/,
  ]
    .map((pattern) => pattern.source)
    .join("|"),
  "g",
);

/** The tokens include white space and comments, so their concatenation is `sql`. */
function splitTokens(sql: string): string[] {
  return sql.match(TOKEN_PATTERN) ?? [];
}

function isBlank(token: string): boolean {
  return /^(\s$|--|\/\*)/.test(token);
}

/** Whether the last statement of `sql` is a ROLLBACK without TO. */
export function endsWithRollback(sql: string): boolean {
  if (!/ROLLBACK/i.test(sql)) return false;
  const words = splitTokens(sql)
    .filter((token) => !isBlank(token))
    .map((token) => token.toUpperCase());
  while (words.at(-1) === ";") words.pop();
  const statement = words.slice(words.lastIndexOf(";") + 1);
  return statement[0] === "ROLLBACK" && !statement.includes("TO");
}

/** Returns the index of the first token after the expression of a LIMIT clause at `startIndex`. */
function findExpressionEnd(tokens: string[], startIndex: number): number {
  let index = startIndex;
  for (let depth = 0; index < tokens.length; index++) {
    if (depth === 0 && /^([,;)]|ON|RETURNING)$/i.test(tokens[index])) break;
    if (tokens[index] === "(") depth++;
    if (tokens[index] === ")") depth--;
  }
  return index;
}

/** Gives each parameter the index that SQLite would, so that parameters can change their order. */
function numberParameters(tokens: string[]): string[] {
  const indexesByName = new Map<string, number>();
  let parameterCount = 0;
  return tokens.map((token) => {
    if (token === "?") return `?${++parameterCount}`;
    if (token.startsWith("?")) parameterCount = Math.max(parameterCount, Number(token.slice(1)));
    if (!/^[:@$]./.test(token)) return token;
    if (!indexesByName.has(token)) indexesByName.set(token, ++parameterCount);
    return `?${indexesByName.get(token)}`;
  });
}

/** Replaces each `LIMIT offset, count`, whose values libsql swaps, by `LIMIT count OFFSET offset`. */
export function rewriteLimitClauses(sql: string): string {
  if (!/LIMIT/i.test(sql)) return sql;
  const tokens = numberParameters(splitTokens(sql));
  let hasChanged = false;
  // A nested clause comes later, and has become one token before its outer clause moves it.
  for (let index = tokens.length - 1; index >= 0; index--) {
    if (tokens[index].toUpperCase() !== "LIMIT") continue;
    const commaIndex = findExpressionEnd(tokens, index + 1);
    if (tokens[commaIndex] !== ",") continue;
    const endIndex = findExpressionEnd(tokens, commaIndex + 1);
    const joinTokens = (startIndex: number, stopIndex: number) =>
      tokens
        .slice(startIndex, stopIndex)
        .map((token) => (isBlank(token) ? " " : token))
        .join("");
    const clause = `LIMIT ${joinTokens(commaIndex + 1, endIndex)} OFFSET ${joinTokens(index + 1, commaIndex)} `;
    tokens.splice(index, endIndex - index, clause);
    hasChanged = true;
  }
  return hasChanged ? tokens.join("") : sql;
}
