// The generator of random(), randomblob(), uuid() and random rowids. SQLite's own also serves its
// journals, whose draws differ between two executions of a transaction. Here a value depends only
// on the seed, the statement, the trigger, and that trigger's earlier draws in the statement.

#include "guest.h"

enum { kStreamCount = 64, kBlockBytes = 64 };
// Indexes in the input of a ChaCha20 block.
enum { kKeyWord = 4, kCounterWord = 12, kNonceWord = 14, kWordCount = 16 };

static struct {
  uint32_t input[kWordCount];
  uint32_t block[kWordCount];
  // Of `block`, or 0.
  uint64_t counter;
  uint64_t statement_position;
  // The bytes that each stream has produced in that statement.
  uint64_t offsets[kStreamCount];
} generator;

static void RestartStreams(void) {
  generator.counter = 0;
  generator.statement_position = shared_state.statement_position;
  memcpy(generator.input + kNonceWord, &generator.statement_position, sizeof(uint64_t));
  memset(generator.offsets, 0, sizeof(generator.offsets));
}

void SeedRandom(void) {
  // This discards the state of SQLite's generator, whose next call then gets a seed from the host.
  sqlite3_randomness(0, NULL);
  sqlite3_randomness((kCounterWord - kKeyWord) * sizeof(uint32_t), generator.input + kKeyWord);
  memcpy(generator.input, "expand 32-byte k", kKeyWord * sizeof(uint32_t));
  RestartStreams();
}

// Stream 0 is that of the statement itself. A trigger's first instruction has its name.
static uint32_t SelectStream(void) {
  if (running_statement == NULL || running_statement->pFrame == NULL) return 0;
  const VdbeOp* const first = running_statement->aOp;
  uint64_t hash = 0;
  if (first->p4type == P4_DYNAMIC) {
    for (const char* name = first->p4.z; *name != 0; ++name) hash = hash * 131 + (uint8_t)*name;
  }
  return 1 + MixHash(0, hash) % (kStreamCount - 1);
}

void GenerateSqlRandom(int size_bytes, void* output) {
  if (generator.statement_position != shared_state.statement_position) RestartStreams();
  const uint32_t stream = SelectStream();
  uint64_t* const offset = &generator.offsets[stream];
  for (char* next = output; size_bytes > 0;) {
    const uint64_t counter = (*offset / kBlockBytes + 1) * kStreamCount + stream;
    if (counter != generator.counter) {
      generator.counter = counter;
      memcpy(generator.input + kCounterWord, &counter, sizeof(counter));
      chacha_block(generator.block, generator.input);
    }
    const int start = (int)(*offset % kBlockBytes);
    const int count = MIN(size_bytes, kBlockBytes - start);
    memcpy(next, (const char*)generator.block + start, count);
    next += count;
    size_bytes -= count;
    *offset += count;
  }
}
