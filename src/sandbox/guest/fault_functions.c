// SQL functions that act as a defect in SQLite would. Only tests enable them.

#include "guest.h"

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

static void CallHostFromSql(sqlite3_context* context, int, sqlite3_value** arguments) {
  sqlite3_result_int64(context,
                       CallHost(sqlite3_value_int(arguments[0]), sqlite3_value_int(arguments[1]),
                                sqlite3_value_int(arguments[2]), sqlite3_value_int(arguments[3]),
                                sqlite3_value_int64(arguments[4])));
}

static void GetSharedAddress(sqlite3_context* context, int, sqlite3_value**) {
  sqlite3_result_int64(context, (uintptr_t)&shared_state);
}

void DefineFaultFunctions(void) {
  DefineFunction("fault_read", 1, ReadMemory);
  DefineFunction("fault_write", 2, WriteMemory);
  DefineFunction("fault_loop", 0, LoopForever);
  DefineFunction("fault_recurse", 0, RecurseForever);
  DefineFunction("fault_call_host", 5, CallHostFromSql);
  DefineFunction("fault_get_shared_address", 0, GetSharedAddress);
}
