// regexp() and regexpi(). A pattern is compiled to a nondeterministic automaton, whose states all
// advance together. The syntax, the decoding of UTF-8 and the messages are those of SQLite's own
// extension, which computes the results below format level 5 (journal/extension-revision.md).

#include "guest.h"

// It is linked with SQLite, not loaded.
#define SQLITE_CORE 1
#include <regexp.c>  // NOLINT(bugprone-suspicious-include)

enum { kMaxInstructionCount = 8192, kMaxCharacter = 0x10ffff, kUnbounded = -1, kTextEnd = -1 };

// Jumps are relative, so that a repetition can copy its operand's instructions.
enum Opcode {
  // These consume a character that is `operand`, or is in the class that starts at that range.
  kMatchCharacter,
  kMatchClass,
  kMatchComplement,
  kAssertStart,
  kAssertEnd,
  kAssertWordBoundary,
  kJump,
  // Continues both at the next instruction and at the target.
  kFork,
  kAccept,
};

typedef struct {
  enum Opcode opcode;
  int operand;
} Instruction;

// Both ends are included. A class ends with kClassEnd.
typedef struct {
  int first;
  int last;
} Range;

static const Range kClassEnd = {kTextEnd, kTextEnd};

typedef struct {
  bool ignores_case;
  bool is_anchored;
  Instruction* instructions;
  int instruction_count;
  int instruction_capacity;
  Range* ranges;
  int range_count;
  int range_capacity;
  // The three arrays of FindMatch(), each of `instruction_count` elements.
  int* scratch;
} Pattern;

typedef struct {
  Pattern* pattern;
  // Only `sIn` and `zErr` are used. After an error, the pattern's content is undefined.
  ReCompiled input;
  int open_group_count;
} Compiler;

static const char kOutOfMemory[] = "out of memory";
static const char kTooBig[] = "REGEXP pattern too big";

static bool ReportError(Compiler* compiler, const char* message) {
  if (compiler->input.zErr == NULL) compiler->input.zErr = message;
  return false;
}

// Returns the array with room for `count` elements. After a failure, it returns `array`.
static void* ReserveElements(Compiler* compiler, void* array, int* capacity, int count,
                             size_t element_bytes) {
  if (count <= *capacity) return array;
  const int new_capacity = MAX(32, 2 * count);
  void* const new_array = sqlite3_realloc64(array, new_capacity * element_bytes);
  if (new_array == NULL) {
    ReportError(compiler, kOutOfMemory);
    return array;
  }
  *capacity = new_capacity;
  return new_array;
}

// Appends `count` undefined instructions. Returns false after any error.
static bool GrowInstructions(Compiler* compiler, int count) {
  Pattern* const pattern = compiler->pattern;
  const int new_count = pattern->instruction_count + count;
  if (new_count > kMaxInstructionCount) return ReportError(compiler, kTooBig);
  pattern->instructions =
      ReserveElements(compiler, pattern->instructions, &pattern->instruction_capacity, new_count,
                      sizeof(Instruction));
  if (compiler->input.zErr != NULL) return false;
  pattern->instruction_count = new_count;
  return true;
}

static bool InsertInstruction(Compiler* compiler, int index, enum Opcode opcode, int operand) {
  const int moved_count = compiler->pattern->instruction_count - index;
  if (!GrowInstructions(compiler, 1)) return false;
  Instruction* const instruction = &compiler->pattern->instructions[index];
  memmove(instruction + 1, instruction, moved_count * sizeof(Instruction));
  *instruction = (Instruction){opcode, operand};
  return true;
}

static bool AppendInstruction(Compiler* compiler, enum Opcode opcode, int operand) {
  return InsertInstruction(compiler, compiler->pattern->instruction_count, opcode, operand);
}

static bool AppendRange(Compiler* compiler, Range range) {
  Pattern* const pattern = compiler->pattern;
  pattern->ranges = ReserveElements(compiler, pattern->ranges, &pattern->range_capacity,
                                    pattern->range_count + 1, sizeof(Range));
  if (compiler->input.zErr != NULL) return false;
  pattern->ranges[pattern->range_count++] = range;
  return true;
}

// Returns 0 beyond the pattern's end.
static int PeekByte(const Compiler* compiler, int offset) {
  const ReInput* const text = &compiler->input.sIn;
  return text->i + offset < text->mx ? text->z[text->i + offset] : 0;
}

static bool SkipByte(Compiler* compiler, int byte) {
  if (PeekByte(compiler, 0) != byte) return false;
  ++compiler->input.sIn.i;
  return true;
}

// Reads a character or its escape sequence.
static int ReadLiteral(Compiler* compiler) {
  if (!SkipByte(compiler, '\\')) return (int)re_next_char(&compiler->input.sIn);
  if (PeekByte(compiler, 0) == 0) ReportError(compiler, "unknown \\ escape");
  return (int)re_esc_char(&compiler->input);
}

// If \d, \s, \w or one of their complements is next, reads it and appends its ranges.
static bool ReadNamedClass(Compiler* compiler) {
  if (PeekByte(compiler, 0) != '\\') return false;
  const int letter = PeekByte(compiler, 1);
  const int name = sqlite3UpperToLower[letter];
  // Each pair of characters is a range.
  const char* ends = name == 'd' ? "09" : name == 's' ? "\t\r  " : name == 'w' ? "09AZ__az" : NULL;
  if (ends == NULL) return false;
  compiler->input.sIn.i += 2;
  int gap_start = 0;
  for (; *ends != '\0'; ends += 2) {
    AppendRange(compiler,
                letter == name ? (Range){ends[0], ends[1]} : (Range){gap_start, ends[0] - 1});
    gap_start = ends[1] + 1;
  }
  if (letter != name) AppendRange(compiler, (Range){gap_start, kMaxCharacter});
  return true;
}

// The first character after "[" or "[^" can be "]". A hyphen is literal unless it joins two
// characters.
static bool ReadClassMembers(Compiler* compiler) {
  do {
    if (PeekByte(compiler, 0) == 0) return ReportError(compiler, "unclosed '['");
    if (PeekByte(compiler, 0) == '[' && PeekByte(compiler, 1) == ':')
      return ReportError(compiler, "POSIX character classes not supported");
    if (ReadNamedClass(compiler)) continue;
    const int first = ReadLiteral(compiler);
    const bool is_range = PeekByte(compiler, 1) != ']' && SkipByte(compiler, '-');
    AppendRange(compiler, (Range){first, is_range ? ReadLiteral(compiler) : first});
  } while (compiler->input.zErr == NULL && !SkipByte(compiler, ']'));
  return compiler->input.zErr == NULL;
}

static bool CompileAlternatives(Compiler* compiler);

// Each open group needs a byte for its ")". That bounds the recursion at half the pattern's length.
static bool CompileGroup(Compiler* compiler) {
  const ReInput* const text = &compiler->input.sIn;
  const bool is_closed = ++compiler->open_group_count <= text->mx - text->i &&
                         CompileAlternatives(compiler) && SkipByte(compiler, ')');
  --compiler->open_group_count;
  return is_closed || ReportError(compiler, "unmatched '('");
}

static bool CompileAtom(Compiler* compiler) {
  const int first_range = compiler->pattern->range_count;
  switch (PeekByte(compiler, 0)) {
    case '*':
      return ReportError(compiler, "'*' without operand");
    case '+':
      return ReportError(compiler, "'+' without operand");
    case '?':
      return ReportError(compiler, "'?' without operand");
    case '{':
      return ReportError(compiler, "'{m,n}' without operand");
    default:
      break;
  }
  if (SkipByte(compiler, '(')) return CompileGroup(compiler);
  if (SkipByte(compiler, '^')) return AppendInstruction(compiler, kAssertStart, 0);
  if (SkipByte(compiler, '$')) return AppendInstruction(compiler, kAssertEnd, 0);
  if (PeekByte(compiler, 0) == '\\' && PeekByte(compiler, 1) == 'b') {
    compiler->input.sIn.i += 2;
    return AppendInstruction(compiler, kAssertWordBoundary, 0);
  }
  enum Opcode opcode = kMatchClass;
  if (SkipByte(compiler, '.')) {
    opcode = kMatchComplement;
  } else if (SkipByte(compiler, '[')) {
    if (SkipByte(compiler, '^')) opcode = kMatchComplement;
    if (!ReadClassMembers(compiler)) return false;
  } else if (!ReadNamedClass(compiler)) {
    return AppendInstruction(compiler, kMatchCharacter, ReadLiteral(compiler));
  }
  return AppendRange(compiler, kClassEnd) && AppendInstruction(compiler, opcode, first_range);
}

// Returns kUnbounded if no digit is next.
static int ReadCount(Compiler* compiler) {
  int count = kUnbounded;
  for (; sqlite3Isdigit(PeekByte(compiler, 0)); ++compiler->input.sIn.i) {
    count = 10 * MAX(count, 0) + PeekByte(compiler, 0) - '0';
    if (count <= kMaxInstructionCount) continue;
    ReportError(compiler, kTooBig);
    break;
  }
  return count;
}

// Returns false if no quantifier is next, or after an error.
static bool ReadQuantifier(Compiler* compiler, int* min_count, int* max_count) {
  const int byte = PeekByte(compiler, 0);
  if (byte == 0 || strchr("*+?{", byte) == NULL) return false;
  ++compiler->input.sIn.i;
  *min_count = byte == '+';
  *max_count = byte == '?' ? 1 : kUnbounded;
  if (byte == '{') {
    const int first_count = ReadCount(compiler);
    *min_count = MAX(first_count, 0);
    *max_count = SkipByte(compiler, ',') ? ReadCount(compiler) : first_count;
    if (!SkipByte(compiler, '}')) return ReportError(compiler, "unmatched '{'");
    if (first_count == kUnbounded && *max_count == kUnbounded)
      return ReportError(compiler, "'{m,n}' without a number");
    if (*max_count != kUnbounded && *max_count < *min_count)
      return ReportError(compiler, "n less than m in '{m,n}'");
  }
  // A lazy quantifier matches the same texts.
  SkipByte(compiler, '?');
  return true;
}

// Repeats the instructions from `start` on.
static bool RepeatInstructions(Compiler* compiler, int start, int min_count, int max_count) {
  Pattern* const pattern = compiler->pattern;
  const int size = pattern->instruction_count - start;
  if (size == 0 || max_count == 0) {
    pattern->instruction_count = start;
    return true;
  }
  for (int count = 1; count < MAX(min_count, max_count); ++count) {
    if (count >= min_count && !AppendInstruction(compiler, kFork, size + 1)) return false;
    if (!GrowInstructions(compiler, size)) return false;
    memcpy(&pattern->instructions[pattern->instruction_count - size], &pattern->instructions[start],
           size * sizeof(Instruction));
  }
  if (max_count == kUnbounded && !AppendInstruction(compiler, kFork, -size)) return false;
  return min_count > 0 ||
         InsertInstruction(compiler, start, kFork, pattern->instruction_count - start + 1);
}

static bool CompileSequence(Compiler* compiler) {
  while (compiler->input.zErr == NULL && strchr("|)", PeekByte(compiler, 0)) == NULL) {
    const int start = compiler->pattern->instruction_count;
    int min_count = 0;
    int max_count = 0;
    bool is_valid = CompileAtom(compiler);
    while (is_valid && ReadQuantifier(compiler, &min_count, &max_count))
      is_valid = RepeatInstructions(compiler, start, min_count, max_count);
  }
  return compiler->input.zErr == NULL;
}

static bool CompileAlternatives(Compiler* compiler) {
  Pattern* const pattern = compiler->pattern;
  const int start = pattern->instruction_count;
  if (!CompileSequence(compiler)) return false;
  while (SkipByte(compiler, '|')) {
    const int jump = pattern->instruction_count + 1;
    if (!InsertInstruction(compiler, start, kFork, jump + 1 - start) ||
        !AppendInstruction(compiler, kJump, 0) || !CompileSequence(compiler))
      return false;
    pattern->instructions[jump].operand = pattern->instruction_count - jump;
  }
  return true;
}

// Returns the error's message, or null.
static const char* CompilePattern(const unsigned char* text, Pattern* pattern) {
  Compiler compiler = {pattern, {.sIn = {text, 0, sqlite3Strlen30((const char*)text)}}};
  // As in libSQL, it applies to every alternative.
  pattern->is_anchored = SkipByte(&compiler, '^');
  if (!CompileAlternatives(&compiler) || !AppendInstruction(&compiler, kAccept, 0))
    return compiler.input.zErr;
  if (PeekByte(&compiler, 0) != 0) return "unrecognized character";
  pattern->scratch = sqlite3_malloc64(3 * sizeof(int) * pattern->instruction_count);
  return pattern->scratch == NULL ? kOutOfMemory : NULL;
}

static void FreePattern(void* address) {
  Pattern* const pattern = address;
  sqlite3_free(pattern->instructions);
  sqlite3_free(pattern->ranges);
  sqlite3_free(pattern->scratch);
  sqlite3_free(pattern);
}

static bool MatchesCharacter(const Pattern* pattern, Instruction instruction, int character) {
  enum { kCaseBit = 'a' ^ 'A' };
  const bool has_other_case =
      pattern->ignores_case && character <= 'z' && sqlite3Isalpha(character);
  const int other_case = has_other_case ? character ^ kCaseBit : character;
  if (instruction.opcode == kMatchCharacter)
    return instruction.operand == character || instruction.operand == other_case;
  const Range* range = &pattern->ranges[instruction.operand];
  for (; range->first != kClassEnd.first; ++range) {
    if ((character >= range->first && character <= range->last) ||
        (other_case >= range->first && other_case <= range->last))
      return instruction.opcode == kMatchClass;
  }
  return instruction.opcode == kMatchComplement;
}

// The instructions that are active at one position of the text.
typedef struct {
  int* indexes;
  int count;
  // For each instruction, the last `position` at which it was added.
  int* positions;
  int position;
} StateSet;

static void AddState(StateSet* states, int index) {
  if (states->positions[index] == states->position) return;
  states->positions[index] = states->position;
  states->indexes[states->count++] = index;
}

// Returns the offset of the next byte of `input` at which a match can start.
static int FindPossibleStart(const Pattern* pattern, const ReInput* input) {
  const Instruction first = pattern->instructions[0];
  if (first.opcode != kMatchCharacter || first.operand > 0x7f || pattern->ignores_case)
    return input->i;
  const unsigned char* const byte =
      memchr(input->z + input->i, first.operand, input->mx - input->i);
  return byte == NULL ? input->mx : (int)(byte - input->z);
}

static bool FindMatch(const Pattern* pattern, const unsigned char* text) {
  const int instruction_count = pattern->instruction_count;
  ReInput input = {text, 0, sqlite3Strlen30((const char*)text)};
  StateSet states = {pattern->scratch, 0, pattern->scratch + instruction_count, 0};
  memset(states.positions, 0, instruction_count * sizeof(int));
  // The instructions after those that have consumed the previous character.
  int* const successors = pattern->scratch + 2 * instruction_count;
  int successor_count = 0;
  while (true) {
    if (successor_count == 0 && !pattern->is_anchored) input.i = FindPossibleStart(pattern, &input);
    const int offset = input.i;
    const int character = offset < input.mx ? (int)re_next_char(&input) : kTextEnd;
    states.count = 0;
    ++states.position;
    while (successor_count > 0) AddState(&states, successors[--successor_count]);
    if (offset == 0 || !pattern->is_anchored) AddState(&states, 0);
    for (int state = 0; state < states.count; ++state) {
      const int index = states.indexes[state];
      const Instruction instruction = pattern->instructions[index];
      switch (instruction.opcode) {
        case kAccept:
          return true;
        case kFork:
          AddState(&states, index + 1);
          [[fallthrough]];
        case kJump:
          AddState(&states, index + instruction.operand);
          break;
        case kAssertStart:
          if (offset == 0) AddState(&states, index + 1);
          break;
        case kAssertEnd:
          if (character == kTextEnd) AddState(&states, index + 1);
          break;
        case kAssertWordBoundary:
          // Word characters are ASCII, so the previous byte suffices.
          if (re_word_char(character) != (offset > 0 && re_word_char(text[offset - 1])))
            AddState(&states, index + 1);
          break;
        default:
          if (character != kTextEnd && MatchesCharacter(pattern, instruction, character))
            successors[successor_count++] = index + 1;
      }
    }
    if (character == kTextEnd || (successor_count == 0 && pattern->is_anchored)) return false;
  }
}

// Returns null after an error, or if `argument` is NULL.
static Pattern* CreatePattern(sqlite3_context* context, sqlite3_value* argument) {
  const unsigned char* const text = sqlite3_value_text(argument);
  if (text == NULL) return NULL;
  Pattern* const pattern = sqlite3MallocZero(sizeof(Pattern));
  const char* error = kOutOfMemory;
  if (pattern != NULL) {
    pattern->ignores_case = sqlite3_user_data(context) != NULL;
    error = sqlite3_value_bytes(argument) > re_maxlen(context) ? kTooBig
                                                               : CompilePattern(text, pattern);
    if (error == NULL) return pattern;
    FreePattern(pattern);
  }
  error == kOutOfMemory ? sqlite3_result_error_nomem(context)
                        : sqlite3_result_error(context, error, -1);
  return NULL;
}

// SQLite's extension returns -1, which is true, if it cannot allocate its states.
static void MatchUnrevisedPattern(sqlite3_context* context, int argument_count,
                                  sqlite3_value** arguments) {
  re_sql_func(context, argument_count, arguments);
  if (context->isError <= 0 && sqlite3_value_int(context->pOut) < 0)
    sqlite3_result_error_nomem(context);
}

static void MatchPattern(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  sqlite3_result_null(context);
  if (!shared_state.uses_revised_extensions)
    return MatchUnrevisedPattern(context, argument_count, arguments);
  Pattern* const cached = sqlite3_get_auxdata(context, 0);
  Pattern* const pattern = cached != NULL ? cached : CreatePattern(context, arguments[0]);
  if (pattern == NULL) return;
  const unsigned char* const text = sqlite3_value_text(arguments[1]);
  if (text != NULL) sqlite3_result_int(context, FindMatch(pattern, text));
  if (cached == NULL) sqlite3_set_auxdata(context, 0, pattern, FreePattern);
}

void DefineRegexpFunctions(void) {
  static FuncDef functions[] = {FUNCTION(regexp, 2, /*ignores_case=*/0, 0, MatchPattern),
                                FUNCTION(regexpi, 2, /*ignores_case=*/1, 0, MatchPattern)};
  sqlite3InsertBuiltinFuncs(functions, ArraySize(functions));
}
