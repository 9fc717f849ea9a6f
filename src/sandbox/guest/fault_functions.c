// SQL functions that act as a defect in SQLite would. Only tests enable them.

#include "guest.h"

// What happens at the end of each later call of one GuestCall.
struct CallFault {
  bool replaces_result;
  bool loops_forever;
  uint32_t result;
  uint32_t* address;
  uint32_t value;
};

enum { kMaxCallCount = 32 };
struct CallFault* call_faults;

static volatile int64_t* GetAddress(sqlite3_value* value) {
  return (volatile int64_t*)(uintptr_t)sqlite3_value_int64(value);
}

static void ReadMemory(sqlite3_context* context, int, sqlite3_value** arguments) {
  sqlite3_result_int64(context, *GetAddress(arguments[0]));
}

static void WriteMemory(sqlite3_context*, int, sqlite3_value** arguments) {
  *GetAddress(arguments[0]) = sqlite3_value_int64(arguments[1]);
}

static void LoopForever(sqlite3_context*, int, sqlite3_value**) {
  for (volatile bool is_running = true; is_running;) {
  }
}

// Uses no stack in linear memory, so it overflows the native one.
static void RecurseForever(sqlite3_context* context, int depth, sqlite3_value** arguments) {
  static SqlFunction* volatile function = RecurseForever;
  function(context, depth + 1, arguments);
  sqlite3_result_int(context, depth);
}

static void RecurseThroughHost(sqlite3_context* context, int depth, sqlite3_value** arguments) {
  static SqlFunction* volatile function = RecurseThroughHost;
  CallHost(kHostGenerateRandom, 0, 0, 0, 0);
  function(context, depth + 1, arguments);
  sqlite3_result_int(context, depth);
}

static void CallHostFromSql(sqlite3_context* context, int, sqlite3_value** arguments) {
  sqlite3_result_int64(context,
                       CallHost(sqlite3_value_int(arguments[0]), sqlite3_value_int(arguments[1]),
                                sqlite3_value_int(arguments[2]), sqlite3_value_int(arguments[3]),
                                sqlite3_value_int64(arguments[4])));
}

static void GetSharedAddress(sqlite3_context* context, int, sqlite3_value**) {
  sqlite3_result_int64(context, (uintptr_t)&shared_state);
}

static void CallHostForever(sqlite3_context* context, int count, sqlite3_value** arguments) {
  for (;;) CallHostFromSql(context, count, arguments);
}

// Returns the address of a NUL-terminated copy of the argument, which is never freed.
static void CopyValue(sqlite3_context* context, int, sqlite3_value** arguments) {
  const size_t size_bytes = sqlite3_value_bytes(arguments[0]);
  void* const copy = sqlite3MallocZero(size_bytes + 1);
  memcpy(copy, sqlite3_value_blob(arguments[0]), size_bytes);
  sqlite3_result_int64(context, (uintptr_t)copy);
}

static struct CallFault* GetCallFault(sqlite3_value* call) {
  return &call_faults[(uint32_t)sqlite3_value_int(call) % kMaxCallCount];
}

static void ReplaceResult(sqlite3_context*, int, sqlite3_value** arguments) {
  GetCallFault(arguments[0])->replaces_result = true;
  GetCallFault(arguments[0])->result = sqlite3_value_int(arguments[1]);
}

static void WriteAfterCall(sqlite3_context*, int, sqlite3_value** arguments) {
  GetCallFault(arguments[0])->address = (uint32_t*)GetAddress(arguments[1]);
  GetCallFault(arguments[0])->value = sqlite3_value_int(arguments[2]);
}

static void LoopAfterCall(sqlite3_context*, int, sqlite3_value** arguments) {
  GetCallFault(arguments[0])->loops_forever = true;
}

uint32_t ApplyCallFault(enum GuestCall call, uint32_t result) {
  if (call_faults == NULL) return result;
  const struct CallFault* const fault = &call_faults[call % kMaxCallCount];
  if (fault->loops_forever) LoopForever(NULL, 0, NULL);
  if (fault->address != NULL) *fault->address = fault->value;
  return fault->replaces_result ? fault->result : result;
}

void DefineFaultFunctions(void) {
  call_faults = sqlite3MallocZero(kMaxCallCount * sizeof(*call_faults));
  DefineFunction("fault_replace_result", 2, ReplaceResult);
  DefineFunction("fault_write_after", 3, WriteAfterCall);
  DefineFunction("fault_loop_after", 1, LoopAfterCall);
  DefineFunction("fault_copy", 1, CopyValue);
  DefineFunction("fault_recurse_through_host", 0, RecurseThroughHost);
  DefineFunction("fault_call_host_forever", 5, CallHostForever);
  DefineFunction("fault_read", 1, ReadMemory);
  DefineFunction("fault_write", 2, WriteMemory);
  DefineFunction("fault_loop", 0, LoopForever);
  DefineFunction("fault_recurse", 0, RecurseForever);
  DefineFunction("fault_call_host", 5, CallHostFromSql);
  DefineFunction("fault_get_shared_address", 0, GetSharedAddress);
}
