#include "tests/sql/test_database.h"

#include "base/metrics.h"
#include "storage/database_file.h"

namespace wakedb {
namespace {

constexpr Epoch kEpoch = 1;

}  // namespace

TestDatabase::TestDatabase(std::string_view file_bytes, uint32_t page_size,
                           const StorageOptions& options)
    : options_(options), store_(CreateMemoryStore()), engine_(CreateStorageEngine(options)) {
  StoredSnapshot base{.page_size = page_size};
  if (!file_bytes.empty()) {
    const ByteSource source = [&](std::span<char> buffer) -> Result<size_t> {
      const size_t size = file_bytes.copy(buffer.data(), buffer.size());
      file_bytes.remove_prefix(size);
      return size;
    };
    base = ImportDatabaseFile(*store_, database_id_, source, 64 * kGiB, options).value();
  }
  pages_ = engine_->OpenPageStore(*store_, database_id_, base);
}

// A prefetch that is still in flight refers to the store.
TestDatabase::~TestDatabase() { SleepFor(10 * kReadLatency); }

SnapshotRef TestDatabase::BeginRead(bool may_write) {
  last_read_may_write = may_write;
  return pages_->GetVisibleSnapshot();
}

Result<std::shared_ptr<WriteSet>> TestDatabase::BeginWrite() {
  if (!write_lock_.AcquirePermit(GetTime() + 10s))
    return MakeError(ErrorCode::kTimeout, "write lock is held");
  ++write_lock_count;
  return std::shared_ptr<WriteSet>(pages_->CreateWriteSet().release(), [this](WriteSet* write_set) {
    delete write_set;
    write_lock_.ReleasePermit();
  });
}

Status TestDatabase::CommitWrite(WriteSet& write_set) {
  RETURN_IF_ERROR(commit_status);
  ReadContext context{.deadline = GetTime() + 1h};
  if (write_set.IsBulk()) {
    RETURN_IF_ERROR(FlushTail());
    ASSIGN_OR_RETURN(StoredSnapshot base, pages_->UploadBulkCommit(write_set, kEpoch, context));
    pages_->InstallBase(std::move(base));
    return {};
  }
  ASSIGN_OR_RETURN(PageCommit commit, pages_->EncodeCommit(write_set, kEpoch, context));
  RETURN_IF_ERROR(pages_->AppendCommit(std::move(commit)));
  if (publishes_commits) pages_->PublishCommits(GetHeadLsn());
  return {};
}

Status TestDatabase::FlushTail() {
  ReadContext context{.deadline = GetTime() + 1h};
  ASSIGN_OR_RETURN(StoredSnapshot base, pages_->UploadTail(kEpoch, context));
  pages_->InstallBase(std::move(base));
  return {};
}

void TestDatabase::LoseStoredObjects() {
  EXPECT_OK(FlushTail());
  empty_store_ = CreateMemoryStore();
  pages_ = engine_->OpenPageStore(*empty_store_, GenerateUniqueId(), *pages_->GetBase());
}

void TestDatabase::ReopenWithPacks(ObjectStore& store, const StoredSnapshot& base,
                                   const StorageOptions& options) {
  pages_.reset();
  engine_ = CreateStorageEngine(options);
  pages_ = engine_->OpenPageStore(store, database_id_, base, engine_->CreateWakePacks(kName));
}

void TestDatabase::StoreWakePacks() {
  has_packs_ = true;
  DropCache();
  ReadContext context{.deadline = GetTime() + 1h};
  EXPECT_OK(pages_->UpdateWakePacks(context));
}

void TestDatabase::DropCache() {
  EXPECT_OK(FlushTail());
  const StoredSnapshot base = *std::exchange(pages_, nullptr)->GetBase();
  if (has_packs_) {
    ReopenWithPacks(*store_, base, options_);
    SleepFor(2 * kReadLatency);
  } else {
    engine_ = CreateStorageEngine(options_);
    pages_ = engine_->OpenPageStore(*store_, database_id_, base);
  }
  store_->SetInterceptor([this](const InterceptedRequest& request, RequestBehavior& behavior) {
    if (request.operation != StoreOperation::kGet) return;
    behavior.first_byte_delay = draw_read_latency();
    ++get_count;
    prefetch_get_count += request.priority == StorePriority::kPrefetch;
  });
}

TestSession::TestSession(TestDatabase& database, const SqlOptions& options, uint64_t max_size_bytes)
    : database(database),
      connection(OpenConnection(database.GetPages().GetBase()->page_size, max_size_bytes, options)
                     .value()) {}

Result<std::vector<StepResult>> TestSession::TryProgram(const Program& program) {
  ReadContext read_context{.priority = priority};
  std::string results;
  ExecutionContext context{
      database,     read_context, state, results, result_sink ? &result_sink : nullptr,
      is_read_only, inputs};
  RETURN_IF_ERROR(connection->ExecuteProgram(program, context));
  if (result_sink) RETURN_IF_ERROR(result_sink(std::exchange(results, {})));
  return CollectResults(results);
}

std::vector<StepResult> TestSession::RunProgram(const Program& program) {
  Result<std::vector<StepResult>> results = TryProgram(program);
  EXPECT_OK(results);
  return results ? *std::move(results) : std::vector<StepResult>(program.steps.size());
}

void TestSession::RunScript(const std::string& sql) {
  EXPECT_EQ(RunStep({.kind = Step::Kind::kSequence, .sql = sql}).error_message, "")
      << sql.substr(0, 200);
}

Value TestSession::QueryValue(const std::string& sql) {
  const StepResult result = RunSql(sql);
  EXPECT_EQ(result.error_message, "") << sql.substr(0, 200);
  return result.rows.empty() ? Value() : result.rows[0].at(0);
}

double GetPassCount() {
  return RegisterCounter("wakedb_runahead_passes_total", "Speculative executions of a program")
      .Value();
}

StorageOptions MakePageGranularOptions(size_t page_size) {
  StorageOptions options;
  options.block_bytes = page_size;
  options.merge_adjacent_blocks = false;
  options.read_ahead = false;
  return options;
}

testing::AssertionResult HasStepError(const StepResult& result, std::string_view expected_code,
                                      std::string_view expected_substring) {
  return testing::AssertionResult(result.error_code == expected_code &&
                                  result.error_message.contains(expected_substring))
         << "the step's error is '" << result.error_code << "': " << result.error_message;
}

}  // namespace wakedb
