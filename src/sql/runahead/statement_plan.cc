#include "sql/runahead/statement_plan.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <span>

#include "base/bytes.h"

namespace wakedb {
namespace {

// Assumed for a LIMIT that is no literal.
constexpr int64_t kDefaultRowCount = 20;
// Assumed for all runs of a correlated subquery together.
constexpr uint64_t kCorrelatedRowCount = 64;
// The assumed runs of any other inner loop.
constexpr uint64_t kInnerLoopCount = 4;
// The analysis is quadratic in the worst case.
constexpr size_t kMaxInstructionCount = 4096;
// SQLite formats a blob at about 30 ns a byte for each use of its parameter, and cannot yield.
constexpr size_t kMaxExpandedBytes = 64 * kKiB;

// Groups of opcodes that mean the same to the analysis.
enum class Opcode : uint8_t {
  kOther,
  kOpen,
  kInteger,
  kOtherLiteral,
  kOffsetLimit,
  kCountRow,
  kCountSortedRow,
  kIfNot,
  kCondition,
  kIsNull,
  kGoto,
  kNext,
  kVirtualNext,
  kCall,
  kSort,
  kResultRow,
  kColumn,
  kIndexSeek,
  kRowSeek,
  kFullScan,
  kRowid,
  kIfPositive,
  kNullRow,
  kBeginSubquery,
  kReturn,
};
using enum Opcode;

struct Instruction {
  Opcode opcode = kOther;
  int p1 = 0;
  // The target of a jump.
  int p2 = 0;
  int p3 = 0;
  int p4 = 0;
};

// The addresses of its first instruction and of its backward jump.
struct Loop {
  int first = 0;
  int last = 0;
};

Opcode ParseOpcode(std::string_view name) {
  static const absl::flat_hash_map<std::string_view, Opcode> kOpcodes = {
      {"OpenRead", kOpen},
      {"OpenWrite", kOpen},
      {"ReopenIdx", kOpen},
      {"Integer", kInteger},
      {"Real", kOtherLiteral},
      {"String8", kOtherLiteral},
      {"OffsetLimit", kOffsetLimit},
      {"DecrJumpZero", kCountRow},
      {"IfNotZero", kCountSortedRow},
      {"IfNot", kIfNot},
      {"If", kCondition},
      {"Eq", kCondition},
      {"Ne", kCondition},
      {"Lt", kCondition},
      {"Le", kCondition},
      {"Gt", kCondition},
      {"Ge", kCondition},
      {"NotNull", kCondition},
      {"Found", kCondition},
      {"IsNull", kIsNull},
      {"Goto", kGoto},
      {"Next", kNext},
      {"Prev", kNext},
      {"VNext", kVirtualNext},
      {"Yield", kCall},
      {"Gosub", kCall},
      {"SorterSort", kSort},
      {"ResultRow", kResultRow},
      {"Column", kColumn},
      {"SeekGE", kIndexSeek},
      {"SeekGT", kIndexSeek},
      {"SeekLE", kIndexSeek},
      {"SeekLT", kIndexSeek},
      {"SeekRowid", kRowSeek},
      {"NotFound", kRowSeek},
      {"Rewind", kFullScan},
      {"Last", kFullScan},
      {"Rowid", kRowid},
      {"IfPos", kIfPositive},
      {"NullRow", kNullRow},
      {"BeginSubrtn", kBeginSubquery},
      {"Return", kReturn}};
  const auto entry = kOpcodes.find(name);
  return entry == kOpcodes.end() ? kOther : entry->second;
}

bool IsCondition(const Instruction& instruction) {
  return instruction.opcode == kCondition || instruction.opcode == kIfNot;
}

bool IsSearch(Opcode opcode) {
  return opcode == kIndexSeek || opcode == kRowSeek || opcode == kFullScan;
}

class BytecodeAnalyzer {
 public:
  explicit BytecodeAnalyzer(std::span<const Instruction> code) : code_(code) {}

  StatementPlan BuildPlan() && {
    plan_.has_condition = std::ranges::any_of(code_, IsCondition);
    for (int address = 0; address + 1 < std::ssize(code_); ++address) RecordStructure(address);
    for (int address = 0; address + 2 < std::ssize(code_); ++address) {
      const auto [opcode, p1, p2, p3, p4] = code_[address];
      if (opcode == kCountRow || (opcode == kIfNot && sorter_counters_.contains(p1))) {
        RecordExit(address, p1);
      } else if (opcode == kCountSortedRow) {
        // A full sorter ends an inner loop whose remaining rows sort after its own.
        RecordExit(address + 2, p1);
      } else if (opcode == kGoto && p2 > address && code_[address + 1].opcode == kNext) {
        RecordExit(address, std::nullopt);
      }
    }
    if (plan_.row_limit) RemoveSharedTrees(*plan_.row_limit);
    return std::move(plan_);
  }

 private:
  void RecordStructure(int address) {
    const auto [opcode, p1, p2, p3, p4] = code_[address];
    if (opcode == kOpen) cursor_roots_[p1] = p2;
    for (int index = 0; opcode == kIndexSeek && index < p4; ++index)
      key_registers_.insert(p3 + index);
    if (opcode == kNullRow) left_join_cursors_.insert(p1);
    if (opcode == kIfPositive && code_[address + 1].opcode == kNullRow) RecordLeftJoin(p1);
    if (opcode == kInteger) constants_.try_emplace(p2, p1);
    if (opcode == kOtherLiteral) constants_.try_emplace(p2, p4);
    if (opcode == kOffsetLimit) offset_registers_[p1] = p3;
    if (opcode == kOffsetLimit) sum_registers_[p2] = p1;
    if (opcode == kCountSortedRow) sorter_counters_.insert(p1);
    if ((opcode == kNext || opcode == kVirtualNext || opcode == kGoto) && p2 >= 0 &&
        p2 <= address) {
      // A Goto closes the loop over a coroutine, or else returns to the body of a left join.
      if (opcode != kGoto || code_[p2].opcode == kCall) loops_.push_back({p2, address});
    }
    if (!cursor_roots_.contains(p1)) return;
    plan_.loop_count += opcode == kNext;
    plan_.index_seek_count += opcode == kIndexSeek;
    if (IsSearch(opcode))
      plan_.searches.push_back({cursor_roots_[p1], opcode == kRowSeek ? 1 : p4});
  }

  // The ON clause runs between the two assignments to `match_register`.
  void RecordLeftJoin(int match_register) {
    bool is_in_clause = false;
    for (const Instruction& instruction : code_) {
      if (instruction.opcode == kInteger && instruction.p2 == match_register)
        is_in_clause = instruction.p1 == 0;
      plan_.has_left_join_filter |= is_in_clause && IsCondition(instruction);
    }
  }

  bool HasOpcode(Opcode opcode) const {
    return std::ranges::count(code_, opcode, &Instruction::opcode) > 0;
  }

  // The jump at `address` is taken when the register `counter` reaches 0, or else at the first row.
  void RecordExit(int address, std::optional<int> counter) {
    std::optional<Loop> exited_loop;
    bool is_repeated = false;
    // Inner loops come first.
    for (const Loop& loop : loops_) {
      if (address < loop.first || address > loop.last) continue;
      if (code_[address].p2 > loop.last) {
        exited_loop = loop;
      } else {
        is_repeated = true;
      }
    }
    // GROUP BY, windows and merges return their rows from a subroutine outside the loop.
    if (!exited_loop && !is_repeated && HasOpcode(kCall) && !HasOpcode(kSort)) {
      exited_loop = {0, static_cast<int>(code_.size()) - 1};
    }
    if (!exited_loop) return;

    if (counter && sum_registers_.contains(*counter)) counter = sum_registers_[*counter];
    const int64_t row_count = counter ? GetConstant(*counter) : 1;
    if (row_count < 0) return;
    RowLimit& limit = plan_.row_limit ? *plan_.row_limit : plan_.row_limit.emplace();
    AddLoop(*exited_loop, address, limit);
    if (code_[address - 1].opcode == kResultRow && counter && constants_.contains(*counter)) {
      limit.counts_result_rows = true;
      limit.row_count = row_count;
    } else if (!limit.counts_result_rows) {
      limit.row_count = std::max<uint64_t>(
          {limit.row_count, static_cast<uint64_t>(row_count),
           is_repeated ? (row_count == 1 ? kCorrelatedRowCount : kInnerLoopCount * row_count) : 0});
    }
    if (counter && offset_registers_.contains(*counter)) {
      limit.offset = std::max<int64_t>(limit.offset, GetConstant(offset_registers_[*counter]));
    }
  }

  // A miss identifies its tree but not its cursor, so the limit of a subquery would also hold back
  // the other loops over that tree. Without a filter, synthetic rows end the subquery anyway.
  void RemoveSharedTrees(RowLimit& limit) const {
    if (limit.counts_result_rows || limit.has_filter) return;
    absl::erase_if(limit.cursors_by_root, [&](const auto& tree) {
      return std::ranges::any_of(cursor_roots_, [&](const auto& cursor) {
        return cursor.second == tree.first && !tree.second.contains(cursor.first);
      });
    });
  }

  int64_t GetConstant(int register_number) const {
    const auto entry = constants_.find(register_number);
    return entry == constants_.end() ? kDefaultRowCount : entry->second;
  }

  bool TestsValue(int address) const {
    const Instruction& instruction = code_[address];
    // The values of an IN list are in a temporary tree. The key of a join is tested for NULL too.
    if (instruction.opcode == kRowSeek) return !cursor_roots_.contains(instruction.p1);
    if (instruction.opcode == kIsNull) return !key_registers_.contains(instruction.p1);
    return IsCondition(instruction);
  }

  void AddLoop(const Loop& loop, int exit_address, RowLimit& limit) const {
    const auto body = code_.subspan(loop.first, loop.last + 1 - loop.first);
    bool has_filter = false;
    for (int address = loop.first; address < loop.last; ++address) {
      // Unlike a CASE in the result, a filter skips the instruction that counts the row.
      has_filter |= TestsValue(address) && (code_[address].p2 > exit_address || loop.first == 0);
    }
    limit.has_filter |= has_filter;
    if (body.back().opcode == kNext && cursor_roots_.contains(body.back().p1))
      limit.driving_root = cursor_roots_.at(body.back().p1);
    // It holds the return address, and is 0 outside a subquery.
    int subquery_register = 0;
    for (const auto [opcode, p1, p2, p3, p4] : body) {
      if (opcode == kBeginSubquery && subquery_register == 0) subquery_register = p2;
      if (opcode == kReturn && subquery_register == p1) subquery_register = 0;
      if (!has_filter && subquery_register != 0) continue;
      // A coroutine returns a row with a Yield that has no target.
      limit.has_unknown_roots |= (opcode == kCall && p2 != 0) || opcode == kVirtualNext;
      const bool reads_cursor = opcode == kNext || opcode == kColumn || IsSearch(opcode);
      if (reads_cursor && cursor_roots_.contains(p1) &&
          (has_filter || !left_join_cursors_.contains(p1))) {
        limit.cursors_by_root[cursor_roots_.at(p1)].insert(p1);
      }
    }
  }

  const std::span<const Instruction> code_;
  std::vector<Loop> loops_;
  absl::flat_hash_map<int, PageNumber> cursor_roots_;
  // The first value of each register.
  absl::flat_hash_map<int, int> constants_;
  // From the register of a LIMIT to that of its OFFSET, and from that of their sum to the former.
  absl::flat_hash_map<int, int> offset_registers_;
  absl::flat_hash_map<int, int> sum_registers_;
  absl::flat_hash_set<int> sorter_counters_;
  absl::flat_hash_set<int> left_join_cursors_;
  absl::flat_hash_set<int> key_registers_;
  StatementPlan plan_;
};

// An upper bound on the bytes of the arguments that sqlite3_expanded_sql() would format.
size_t BoundExpandedBytes(std::string_view sql, const Step& step) {
  size_t max_bytes = 0;
  const auto add_argument = [&](const Value& value) {
    if (const auto* text = std::get_if<std::string>(&value))
      max_bytes = std::max(max_bytes, text->size());
    if (const auto* blob = std::get_if<Blob>(&value))
      max_bytes = std::max(max_bytes, blob->bytes.size());
  };
  std::ranges::for_each(step.positional_arguments, add_argument);
  for (const auto& [name, value] : step.named_arguments) add_argument(value);
  const auto starts_parameter = [](char byte) { return std::string_view("?:@$#").contains(byte); };
  return max_bytes * std::ranges::count_if(sql, starts_parameter);
}

}  // namespace

StatementPlan ExplainStatement(sqlite3_stmt* bound_statement, const Step& step) {
  sqlite3_stmt* statement = nullptr;
  // In SQLite's memory, which the governor frees if it abandons the call.
  char* const sql = BoundExpandedBytes(sqlite3_sql(bound_statement), step) <= kMaxExpandedBytes
                        ? sqlite3_expanded_sql(bound_statement)
                        : nullptr;
  char* const text =
      sqlite3_mprintf("EXPLAIN %s", sql != nullptr ? sql : sqlite3_sql(bound_statement));
  sqlite3_free(sql);
  if (text != nullptr)
    sqlite3_prepare_v2(sqlite3_db_handle(bound_statement), text, -1, &statement, nullptr);
  sqlite3_free(text);
  if (statement == nullptr) return {};
  std::vector<Instruction> code;
  // The programs of triggers follow, each from address 0.
  while (code.size() < kMaxInstructionCount && sqlite3_step(statement) == SQLITE_ROW &&
         sqlite3_column_int(statement, 0) == std::ssize(code)) {
    const auto* name = reinterpret_cast<const char*>(sqlite3_column_text(statement, 1));
    code.push_back({name != nullptr ? ParseOpcode(name) : kOther, sqlite3_column_int(statement, 2),
                    sqlite3_column_int(statement, 3), sqlite3_column_int(statement, 4),
                    sqlite3_column_int(statement, 5)});
    // In SQLite 3.55, P4 does not hold the value of a floating-point literal.
    if (code.back().opcode == kOtherLiteral && code.back().p4 == 0) code.back().opcode = kOther;
    // The end of a rowid range is no filter.
    if (code.size() > 1 && code.end()[-2].opcode == kRowid && IsCondition(code.back()))
      code.back().opcode = kOther;
  }
  sqlite3_finalize(statement);
  return BytecodeAnalyzer(code).BuildPlan();
}

}  // namespace wakedb
