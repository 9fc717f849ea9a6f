/* J2 and J3: a migration over a selector, with two workers that both believe that they run the job,
 * and that pause or crash anywhere. A commit can land without its response. Each name can be given
 * to a later database after the selection. */

#ifndef DATABASE_COUNT
#define DATABASE_COUNT 2
#endif

byte position, done_count; /* In the job. */
bool is_reused[DATABASE_COUNT];
/* For the selected database and for the later one of each name. */
byte applied_count[2 * DATABASE_COUNT];
bool has_name[2 * DATABASE_COUNT];

active [DATABASE_COUNT] proctype ReuseName() { is_reused[_pid] = true }

active [2] proctype RunWorker() {
  byte initial, database;
  bool is_acknowledged;
  do
  :: atomic { position < DATABASE_COUNT -> initial = position };
     atomic {
       database = initial + (is_reused[initial] -> DATABASE_COUNT : 0);
       if
       :: (!is_reused[initial] || NO_J3_SELECTED_ID) && (!has_name[database] || NO_J3_NAME_CHECK) ->
          applied_count[database]++;
          has_name[database] = !NO_J3_ONE_TRANSACTION;
          assert(applied_count[database] == 1 && database == initial) /* at most once */
       :: else
       fi
     };
     has_name[database] = has_name[database] || applied_count[database] > 0;
     if :: is_acknowledged = true :: is_acknowledged = false fi;
     atomic {
       if
       :: is_acknowledged && (position == initial || NO_J3_POSITION) ->
          position++;
          done_count++
       :: else
       fi;
       /* at least once, and each database counts once */
       assert(done_count <= DATABASE_COUNT);
       assert(position == 0 || applied_count[position - 1] == 1 || is_reused[position - 1])
     }
  od
}
