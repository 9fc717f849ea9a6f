#include "bench/cold/dependent_rounds.h"

#include <algorithm>
#include <charconv>
#include <string_view>

namespace wakedb::bench {
namespace {

// SQLite's OPFLAG_P2ISREG.
constexpr int64_t kRootPageInRegisterFlag = 0x10;

struct Instruction {
  std::string_view opcode;
  int64_t p1, p2, p3, p5;
  // P4 if it is an integer, or the argument count of the function in P4. At least 1.
  int64_t operand_count = 1;

  explicit Instruction(const Row& row)
      : opcode(std::get<std::string>(row[1])),
        p1(std::get<int64_t>(row[2])),
        p2(std::get<int64_t>(row[3])),
        p3(std::get<int64_t>(row[4])),
        p5(std::get<int64_t>(row[6])) {
    if (const auto* p4 = std::get_if<std::string>(&row[5]))
      std::from_chars(p4->data() + (p4->find('(') + 1), p4->data() + p4->size(), operand_count);
    operand_count = std::max<int64_t>(operand_count, 1);
  }

  bool HasOpcode(std::initializer_list<std::string_view> opcodes) const {
    return std::ranges::count(opcodes, opcode) > 0;
  }
};

// A depth is the number of rounds after which a value is known.
struct Register {
  int depth = 0;
  // The table from whose leaf this rowid was read. Seeking it there again takes no round.
  int64_t rowid_root_page = -1;
};

struct Cursor {
  // 0 for a sorter, an ephemeral table or a virtual table.
  int64_t root_page = 0;
  // Of the current row.
  int depth = 0;
};

// Propagates depths through registers and cursors, in one pass in address order.
class DataFlowAnalysis {
 public:
  explicit DataFlowAnalysis(AccessRounds access_rounds) : rounds_(std::move(access_rounds)) {}

  int AnalyzeProgram(const std::vector<Row>& program) {
    for (const Row& row : program) {
      const Instruction instruction(row);
      TrackCursors(instruction);
      TrackRegisters(instruction);
    }
    return max_depth_;
  }

 private:
  Register MergeRegisters(int64_t first_index, int64_t count) {
    if (count == 1) return registers_[first_index];
    int depth = 0;
    for (int64_t index = first_index; index < first_index + count; ++index)
      depth = std::max(depth, registers_[index].depth);
    return {depth};
  }

  void SeekCursor(Cursor& cursor, Register key) {
    if (cursor.root_page == 0) {
      cursor.depth = std::max(cursor.depth, key.depth);
    } else {
      const bool is_loaded = key.rowid_root_page == cursor.root_page;
      cursor.depth = key.depth + (is_loaded ? 0 : rounds_.trees[cursor.root_page]);
    }
    max_depth_ = std::max(max_depth_, cursor.depth);
  }

  void TrackCursors(const Instruction& instruction) {
    const auto& [opcode, p1, p2, p3, p5, operand_count] = instruction;
    if (opcode == "Init") {
      // EXPLAIN lists the programs of triggers and foreign key actions after their callers.
      registers_.clear();
      cursors_.clear();
      parameter_depth_ = caller_depth_;
    } else if (instruction.HasOpcode({"OpenRead", "OpenWrite", "ReopenIdx"})) {
      // Neither the temporary database nor a B-tree that this statement creates is in the store.
      cursors_[p1] = {.root_page = p3 == 0 && !(p5 & kRootPageInRegisterFlag) ? p2 : 0};
    } else if (opcode == "OpenDup") {
      cursors_[p1] = cursors_[p2];
    } else if (opcode == "OpenPseudo") {
      cursors_[p1] = {.depth = registers_[p2].depth};
    } else if (opcode == "SorterData") {
      cursors_[p3].depth = std::max(cursors_[p3].depth, cursors_[p1].depth);
    } else if (instruction.HasOpcode({"Rewind", "Last", "Count", "NewRowid"})) {
      SeekCursor(cursors_[p1], {});
    } else if (instruction.HasOpcode(
                   {"SeekGE", "SeekGT", "SeekLE", "SeekLT", "Found", "NotFound", "NoConflict"})) {
      SeekCursor(cursors_[p1], MergeRegisters(p3, operand_count));
    } else if (instruction.HasOpcode({"SeekRowid", "NotExists"})) {
      SeekCursor(cursors_[p1], registers_[p3]);
    } else if (opcode == "DeferredSeek") {
      SeekCursor(cursors_[p3], {cursors_[p1].depth});
    } else if (opcode == "IdxInsert" || (opcode == "Insert" && cursors_[p1].root_page == 0)) {
      SeekCursor(cursors_[p1], registers_[p2]);
    } else if (opcode == "IdxDelete") {
      SeekCursor(cursors_[p1], MergeRegisters(p2, std::max<int64_t>(p3, 1)));
    } else if (opcode == "VFilter") {
      SeekCursor(cursors_[p1], {registers_[p3 + 2].depth + rounds_.virtual_table});
    } else if (opcode == "VUpdate") {
      max_depth_ = std::max(max_depth_, rounds_.virtual_table);
    }
  }

  void TrackRegisters(const Instruction& instruction) {
    const auto& [opcode, p1, p2, p3, p5, operand_count] = instruction;
    // A new rowid sorts after all others, so it locates an index entry as a constant does.
    if (instruction.HasOpcode(
            {"Integer", "Int64", "Real", "String8", "Null", "Variable", "NewRowid"})) {
      registers_[p2] = {};
    } else if (instruction.HasOpcode({"Column", "VColumn"})) {
      registers_[p3] = {cursors_[p1].depth};
    } else if (opcode == "Rowid") {
      registers_[p2] = {cursors_[p1].depth, cursors_[p1].root_page};
    } else if (instruction.HasOpcode({"IdxRowid", "RowData", "SorterData", "Count"})) {
      registers_[p2] = {cursors_[p1].depth};
    } else if (instruction.HasOpcode({"Copy", "SCopy", "IntCopy", "Move"})) {
      for (int64_t index = 0; index < (opcode == "Move" ? p3 : p3 + 1); ++index)
        registers_[p2 + index] = registers_[p1 + index];
    } else if (opcode == "MakeRecord") {
      registers_[p3] = MergeRegisters(p1, p2);
    } else if (instruction.HasOpcode({"Function", "PureFunc", "AggStep"})) {
      registers_[p3] = {MergeRegisters(p2, operand_count).depth};
    } else if (instruction.HasOpcode(
                   {"Add", "Subtract", "Multiply", "Divide", "Remainder", "Concat"})) {
      registers_[p3] = {std::max(registers_[p1].depth, registers_[p2].depth)};
    } else if (opcode == "RowSetAdd") {
      registers_[p1] = registers_[p2];
    } else if (opcode == "RowSetRead") {
      registers_[p3] = registers_[p1];
    } else if (opcode == "Program") {
      caller_depth_ = std::max(caller_depth_, MergeRegisters(p1, p3 - p1).depth);
    } else if (opcode == "Param") {
      registers_[p2] = {parameter_depth_};
    }
  }

  AccessRounds rounds_;
  std::map<int64_t, Register> registers_;
  std::map<int64_t, Cursor> cursors_;
  // Of the OLD and NEW values that the programs so far pass on, and that the current one receives.
  int caller_depth_ = 0;
  int parameter_depth_ = 0;
  int max_depth_ = 0;
};

}  // namespace

int CountDependentRounds(const std::vector<Row>& program, const AccessRounds& access_rounds) {
  return DataFlowAnalysis(access_rounds).AnalyzeProgram(program);
}

}  // namespace wakedb::bench
