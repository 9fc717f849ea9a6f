// A team chat with ULID keys, JSON columns, foreign keys, a trigger, and expression, partial and
// covering indexes.

#include <algorithm>

#include "bench/dataset/random.h"
#include "bench/dataset/schemas.h"

namespace wakedb::bench {
namespace {

constexpr int64_t kMessagesPerChannel = 80;
constexpr int64_t kDeletedMessagesPerChannel = 4;
constexpr int64_t kMessagesPerMention = 2;
constexpr size_t kMessagesPerPage = 20;

// Returns a ULID: 48 bits of Unix milliseconds and 80 random bits, in Crockford's base 32.
std::string FormatUlid(int64_t unix_seconds, uint64_t seed) {
  std::string text;
  const auto append_digits = [&](uint64_t bits, int digit_count) {
    for (int shift = 5 * (digit_count - 1); shift >= 0; shift -= 5) {
      text += "0123456789ABCDEFGHJKMNPQRSTVWXYZ"[(bits >> shift) % 32];
    }
  };
  append_digits(unix_seconds * 1000 + DrawInteger(seed, 0, 1000), 10);
  append_digits(HashNumber(seed, 1), 8);
  append_digits(HashNumber(seed, 2), 8);
  return text;
}

std::string GenerateId(uint64_t table_seed, int64_t row_number) {
  return FormatUlid(GetCreationTime(row_number), HashNumber(table_seed, row_number));
}

class ChatDataset final : public Dataset {
 public:
  ChatDataset(uint64_t seed, int64_t scale)
      : seed_(HashNumber(seed, 0)),
        members_{"members",
                 {"id", "email", "profile"},
                 scale * kMessagesPerChannel / kMessagesPerMention /
                     ScatteredRelation::kChildrenPerParent,
                 [this](int64_t member) { return GenerateMember(member); }},
        channels_{"channels",
                  {"id", "name", "owner_id", "settings"},
                  scale,
                  [this](int64_t channel) { return GenerateChannel(channel); }},
        messages_{"messages",
                  {"id", "channel_id", "author_id", "sent_at", "is_deleted", "attachment_bytes",
                   "body", "metadata"},
                  scale * kMessagesPerChannel,
                  [this](int64_t message) { return GenerateMessage(message); }},
        mentions_{"mentions",
                  {"member_id", "message_id", "kind"},
                  messages_.row_count / kMessagesPerMention,
                  [this](int64_t mention) { return GenerateMention(mention); }},
        message_positions_(HashNumber(seed, 1), messages_.row_count),
        member_mentions_(seed, members_.row_count) {}

  std::string GetSchemaSql() const override {
    return R"(
      CREATE TABLE members (id TEXT PRIMARY KEY, email TEXT NOT NULL,
        profile TEXT NOT NULL CHECK (json_valid(profile)), version INTEGER DEFAULT 0) STRICT;
      CREATE UNIQUE INDEX members_by_email ON members (lower(email));
      CREATE TABLE channels (id TEXT PRIMARY KEY, name TEXT NOT NULL UNIQUE,
        owner_id TEXT NOT NULL REFERENCES members, settings TEXT, last_message_id TEXT) STRICT;
      CREATE TABLE messages (id TEXT PRIMARY KEY, channel_id TEXT NOT NULL REFERENCES channels,
        author_id TEXT NOT NULL REFERENCES members, sent_at INTEGER NOT NULL,
        is_deleted INTEGER NOT NULL, attachment_bytes INTEGER NOT NULL, body TEXT,
        metadata TEXT CHECK (json_valid(metadata))) STRICT;
      CREATE INDEX visible_messages ON messages (channel_id, id) WHERE is_deleted = 0;
      CREATE INDEX messages_by_time ON messages (sent_at, author_id, attachment_bytes);
      CREATE TABLE mentions (member_id TEXT REFERENCES members, message_id TEXT REFERENCES messages,
        kind TEXT NOT NULL, PRIMARY KEY (member_id, message_id)) STRICT, WITHOUT ROWID;
      CREATE TRIGGER record_last_message AFTER INSERT ON messages BEGIN
        UPDATE channels SET last_message_id = new.id WHERE id = new.channel_id;
      END;)";
  }

  std::vector<Table> ListTables() const override {
    return {members_, channels_, messages_, mentions_};
  }

 private:
  std::string GetMemberId(int64_t member) const { return GenerateId(seed_, member); }
  std::string GetChannelId(int64_t channel) const { return GenerateId(seed_ + 1, channel); }
  std::string GetMessageId(int64_t message) const { return GenerateId(seed_ + 2, message); }
  // Sorts after every generated message and before every inserted one.
  std::string GetPageCursor() const { return GetMessageId(messages_.row_count); }
  std::string GetDisplayName(int64_t member) const {
    return GenerateText(HashNumber(seed_ + 3, member), 2);
  }
  int64_t GetChannelOwner(int64_t channel) const {
    return DrawInteger(seed_ + 4, channel, members_.row_count);
  }
  int64_t GetMessageAuthor(int64_t message) const {
    return DrawInteger(seed_ + 5, message, members_.row_count);
  }
  int64_t GetMessageChannel(int64_t message) const {
    return message_positions_.MapForward(message) / kMessagesPerChannel;
  }
  int64_t GetAttachmentBytes(int64_t message) const {
    return DrawInteger(seed_ + 6, message, 8) == 0 ? DrawInteger(seed_ + 7, message, 5'000'000) : 0;
  }
  std::string GetMessageBody(int64_t message) const {
    const uint64_t row_seed = HashNumber(seed_ + 8, message);
    return GenerateText(row_seed, 2 + DrawInteger(row_seed, 0, row_seed % 16 == 0 ? 300 : 30));
  }

  Row GenerateMember(int64_t member) const {
    const uint64_t row_seed = HashNumber(seed_ + 9, member);
    return {GetMemberId(member), GenerateUniqueText(row_seed, member) + "@Example.net",
            fmt::format(R"({{"display_name":"{}","title":"{}","status":"{}","utc_offset":{}}})",
                        GetDisplayName(member), GenerateText(row_seed, 3),
                        GenerateText(row_seed + 1, 8), DrawInteger(row_seed, 0, 24) - 11)};
  }

  Row GenerateChannel(int64_t channel) const {
    const uint64_t row_seed = HashNumber(seed_ + 10, channel);
    return {GetChannelId(channel), GenerateUniqueText(row_seed, channel),
            GetMemberId(GetChannelOwner(channel)),
            fmt::format(R"({{"topic":"{}","is_private":{}}})", GenerateText(row_seed, 12),
                        row_seed % 4 == 0)};
  }

  Row GenerateMessage(int64_t message) const {
    constexpr const char* kClients[] = {"web", "desktop", "ios", "android"};
    const uint64_t row_seed = HashNumber(seed_ + 11, message);
    const bool is_deleted =
        message_positions_.MapForward(message) % kMessagesPerChannel < kDeletedMessagesPerChannel;
    return {GetMessageId(message),
            GetChannelId(GetMessageChannel(message)),
            GetMemberId(GetMessageAuthor(message)),
            GetCreationTime(message),
            int64_t{is_deleted},
            GetAttachmentBytes(message),
            GetMessageBody(message),
            fmt::format(R"({{"client":"{}","reactions":{{"thumbs_up":{}}}}})",
                        kClients[row_seed % std::size(kClients)], DrawInteger(row_seed, 0, 5))};
  }

  Row GenerateMention(int64_t mention) const {
    return {GetMemberId(member_mentions_.GetParent(mention)),
            GetMessageId(mention * kMessagesPerMention),
            DrawInteger(seed_ + 12, mention, 4) == 0 ? "reply" : "direct"};
  }

  std::vector<int64_t> ListNewestMessages(int64_t channel) const {
    std::vector<int64_t> messages;
    for (int64_t index = kDeletedMessagesPerChannel; index < kMessagesPerChannel; ++index) {
      messages.push_back(message_positions_.MapBackward(channel * kMessagesPerChannel + index));
    }
    std::ranges::sort(messages, std::greater());
    messages.resize(kMessagesPerPage);
    return messages;
  }

  Query BuildHistoryPage(int64_t channel) const {
    Query query =
        messages_.BuildList("channel_id = ? AND is_deleted = 0 AND id < ? ORDER BY id DESC",
                            GetChannelId(channel), ListNewestMessages(channel));
    query.arguments.emplace_back(GetPageCursor());
    return query;
  }

  Query BuildIndexLookup(uint64_t key) const override {
    const Row member = GenerateMember(members_.SelectRowNumber(key));
    return {.sql = "SELECT id, email, profile FROM members WHERE lower(email) = lower(?)",
            .arguments = {member[1]},
            .expected_rows = {member},
            .leaf_rounds = 2};
  }

  Query BuildPrimaryKeyLookup(uint64_t key) const override {
    return messages_.BuildLookup(0, messages_.SelectRowNumber(key), 2);
  }

  Query BuildList(uint64_t key) const override {
    return BuildHistoryPage(channels_.SelectRowNumber(key));
  }

  Query BuildJoin(uint64_t key) const override {
    const int64_t member = members_.SelectRowNumber(key);
    Query query{
        .sql =
            "SELECT m.channel_id, m.body, a.profile ->> 'display_name' FROM mentions n "
            "JOIN messages m ON m.id = n.message_id JOIN members a ON a.id = m.author_id "
            "WHERE n.member_id = ? AND n.message_id < ? ORDER BY n.message_id DESC LIMIT 20",
        .arguments = {GetMemberId(member), GetPageCursor()},
        .leaf_rounds = 5};
    for (const int64_t mention : member_mentions_.ListChildren(member)) {
      const int64_t message = mention * kMessagesPerMention;
      query.expected_rows.push_back({GetChannelId(GetMessageChannel(message)),
                                     GetMessageBody(message),
                                     GetDisplayName(GetMessageAuthor(message))});
    }
    std::ranges::reverse(query.expected_rows);
    return query;
  }

  Query BuildRange(uint64_t key) const override {
    Query query = messages_.BuildRange(
        key, "attachment_bytes", [this](int64_t message) { return GetAttachmentBytes(message); });
    query.sql =
        "SELECT count(*), sum(attachment_bytes) FROM messages WHERE sent_at BETWEEN ? AND ?";
    for (Value& bound : query.arguments) bound = GetCreationTime(std::get<int64_t>(bound));
    return query;
  }

  std::vector<Query> BuildPageLoad(uint64_t key) const override {
    const int64_t mention = member_mentions_.ListChildren(members_.SelectRowNumber(key)).back();
    const int64_t channel = GetMessageChannel(mention * kMessagesPerMention);
    return {BuildIndexLookup(key), BuildJoin(key), channels_.BuildLookup(0, channel, 2),
            BuildHistoryPage(channel),
            members_.BuildLookup(0, GetMessageAuthor(ListNewestMessages(channel).front()), 2)};
  }

  Operation BuildInsert(uint64_t key, uint64_t write_id) const override {
    const std::string id = FormatUlid(GetCreationTime(messages_.row_count + 1), write_id);
    const std::string mentioned_id = GetMemberId(DrawInteger(key, 1, members_.row_count));
    const std::string body = GenerateText(write_id, 16);
    Operation write = BuildPointUpdate(key, write_id);
    write.queries.push_back(
        messages_.BuildInsert({id, GetChannelId(channels_.SelectRowNumber(key)),
                               GetMemberId(members_.SelectRowNumber(key)),
                               GetInsertionTime(write_id), 0, 0, body, R"({"client":"web"})"}));
    write.queries.back().leaf_rounds = 2;  // The trigger finds the channel through its index.
    write.queries.push_back(mentions_.BuildInsert({mentioned_id, id, "direct"}));
    write.read_back = {.sql =
                           "SELECT m.body FROM mentions n JOIN messages m ON m.id = n.message_id "
                           "WHERE n.member_id = ? AND n.message_id = ?",
                       .arguments = {mentioned_id, id},
                       .expected_rows = {{body}}};
    return write;
  }

  Operation BuildPointUpdate(uint64_t key, uint64_t write_id) const override {
    return members_.BuildPointUpdate(key, write_id, 2);
  }

  uint64_t seed_;
  Table members_;
  Table channels_;
  Table messages_;
  Table mentions_;
  // A channel has kMessagesPerChannel consecutive positions. Its first ones are deleted messages.
  Permutation message_positions_;
  ScatteredRelation member_mentions_;
};

}  // namespace

std::unique_ptr<Dataset> CreateChatDataset(uint64_t seed, int64_t scale) {
  return std::make_unique<ChatDataset>(seed, scale);
}

}  // namespace wakedb::bench
