#pragma once

#include "sql/tokenizer.h"

namespace wakedb {

struct QualifiedName {
  // Empty if the name has no schema.
  Token schema;
  Token name;
  // The token that follows the name.
  Token next;
};

// Reads "name" or "schema.name", and one more token.
inline QualifiedName ReadQualifiedName(Tokenizer& tokenizer) {
  const Token first = tokenizer.ReadToken();
  const Token second = tokenizer.ReadToken();
  if (second != ".") return {.name = first, .next = second};
  const Token name = tokenizer.ReadToken();
  return {.schema = first, .name = name, .next = tokenizer.ReadToken()};
}

}  // namespace wakedb
