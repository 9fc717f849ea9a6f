// Replacements for functions of wasi-libc.

#include <time.h>

#include "guest.h"

// These two compile to one bulk memory instruction.
void* memcpy(void* destination, const void* source, size_t size_bytes) {
  return __builtin_memcpy(destination, source, size_bytes);
}

void* memset(void* destination, int value, size_t size_bytes) {
  return __builtin_memset(destination, value, size_bytes);
}

int memcmp(const void* left, const void* right, size_t size_bytes) {
  return NativeCompareMemory(left, right, size_bytes);
}

// An answer must not depend on the time zone of the node.
struct tm* localtime(const time_t* time) { return gmtime(time); }
