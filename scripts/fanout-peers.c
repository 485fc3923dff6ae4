// For scripts/compare-fanout: the crowd of `harbor bench clients` for servers that are not Harbor,
// and the floor, which is a server that does nothing but one TLS write for each delivery.
//
//   fanout-peers serve THREADS CERTIFICATE KEY
//   fanout-peers floor|nats|irc SERVER_PID THREADS READERS ROOMS SEED WARM_UP SECONDS RATE...
//
// The floor speaks the part of NATS's protocol that the crowd needs. Every message is one line
// with "~SERIAL " in it, so the readers parse nothing else.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <math.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum {
  PORT = 12500,
  TEXT_BYTES = 100,
  LINE_BYTES_MAX = 1024,
  ROOMS_MAX = 4096,
  THREADS_MAX = 64,
  STAGES_MAX = 16,
  TALKERS_MAX = 3000,
  WAIT_MILLIS_MAX = 20000,
  DRAIN_SECONDS = 20,
  ANNOUNCEMENTS = 0,
};

static const int64_t SECOND = 1000000;

typedef struct {
  SSL *tls;
  int room;
  int unread_bytes;
  char unread[LINE_BYTES_MAX];
  // Of the serials that it has read, so that one that comes twice cannot hide one that is lost.
  uint64_t digest;
} Peer;

typedef struct {
  int epoll;
  int inbox[2];
  Peer **members[ROOMS_MAX];
  int member_counts[ROOMS_MAX];
  atomic_long deliveries;
  long waits[STAGES_MAX][WAIT_MILLIS_MAX + 1];
} Loop;

static Loop loops[THREADS_MAX];
static int loop_count;

static int64_t now_micros(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * SECOND + time.tv_nsec / 1000;
}

static struct sockaddr_in server_address(void) {
  return (struct sockaddr_in){
      .sin_family = AF_INET, .sin_port = htons(PORT), .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
}

static SSL_CTX *tls_context(const SSL_METHOD *method) {
  SSL_CTX *context = SSL_CTX_new(method);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_read_ahead(context, 1);
  return context;
}

static void watch(Loop *loop, int socket, Peer *peer) {
  int on = 1;
  setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  fcntl(socket, F_SETFL, O_NONBLOCK);
  struct epoll_event event = {.events = EPOLLIN, .data.ptr = peer};
  if (epoll_ctl(loop->epoll, EPOLL_CTL_ADD, socket, &event)) err(1, "epoll_ctl");
}

static void send_bytes(Peer *peer, const char *bytes, int count) {
  for (int result; (result = SSL_write(peer->tls, bytes, count)) <= 0;) {
    if (SSL_get_error(peer->tls, result) != SSL_ERROR_WANT_WRITE) return;
    poll(&(struct pollfd){.fd = SSL_get_fd(peer->tls), .events = POLLOUT}, 1, -1);
  }
}

__attribute__((format(printf, 2, 3))) static void say(Peer *peer, const char *format, ...) {
  char line[LINE_BYTES_MAX];
  va_list arguments;
  va_start(arguments, format);
  int count = vsnprintf(line, sizeof line, format, arguments);
  va_end(arguments);
  send_bytes(peer, line, count);
}

// Gives each whole line that has come, as a string. A line that is too long loses its start.
static void read_lines(Loop *loop, Peer *peer, void take(Loop *, Peer *, char *)) {
  char bytes[32768];
  do {
    int kept = peer->unread_bytes;
    int count = SSL_read(peer->tls, bytes + kept, (int)sizeof bytes - kept);
    if (count <= 0) {
      if (SSL_get_error(peer->tls, count) != SSL_ERROR_WANT_READ)
        epoll_ctl(loop->epoll, EPOLL_CTL_DEL, SSL_get_fd(peer->tls), NULL);
      return;
    }
    memcpy(bytes, peer->unread, kept);
    char *line = bytes, *end = bytes + kept + count;
    for (char *newline; (newline = memchr(line, '\n', end - line)); line = newline + 1) {
      *newline = '\0';
      take(loop, peer, line);
    }
    peer->unread_bytes = end - line < LINE_BYTES_MAX ? (int)(end - line) : 0;
    memcpy(peer->unread, line, peer->unread_bytes);
  } while (SSL_has_pending(peer->tls));
}

static void start_loops(void *run(void *)) {
  for (int i = 0; i < loop_count; i++) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, run, &loops[i])) errx(1, "cannot start a thread");
  }
}

// The floor.

typedef struct {
  int room;
  char line[TEXT_BYTES + 2];
} Post;

static void take_request(Loop *loop, Peer *peer, char *line) {
  int room;
  if (sscanf(line, "SUB r%d", &room) == 1) {
    int count = ++loop->member_counts[room];
    loop->members[room] = reallocarray(loop->members[room], count, sizeof(Peer *));
    loop->members[room][count - 1] = peer;
  } else if (sscanf(line, "PUB r%d", &room) == 1) {
    peer->room = room;
  } else if (line[0] == '~') {
    Post post = {.room = peer->room};
    memcpy(post.line, line, TEXT_BYTES + 1);
    post.line[TEXT_BYTES + 1] = '\n';
    for (int i = 0; i < loop_count; i++)
      if (write(loops[i].inbox[1], &post, sizeof post) < 0) err(1, "write");
  }
}

static void *serve_loop(void *argument) {
  Loop *loop = argument;
  for (;;) {
    struct epoll_event events[64];
    int count = epoll_wait(loop->epoll, events, 64, -1);
    for (int i = 0; i < count; i++) {
      if (events[i].data.ptr) {
        read_lines(loop, events[i].data.ptr, take_request);
        continue;
      }
      Post posts[32];
      ssize_t bytes = read(loop->inbox[0], posts, sizeof posts);
      for (Post *post = posts; (char *)post < (char *)posts + bytes; post++)
        for (int member = 0; member < loop->member_counts[post->room]; member++)
          send_bytes(loop->members[post->room][member], post->line, sizeof post->line);
    }
  }
  return NULL;
}

static _Noreturn void serve(const char *certificate, const char *key) {
  SSL_CTX *context = tls_context(TLS_server_method());
  if (SSL_CTX_use_certificate_chain_file(context, certificate) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, key, SSL_FILETYPE_PEM) != 1)
    errx(1, "cannot read the certificate or its key");
  int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  struct sockaddr_in address = server_address();
  if (bind(listener, (void *)&address, sizeof address) || listen(listener, 4096)) err(1, "listen");
  for (int i = 0; i < loop_count; i++) {
    if (pipe(loops[i].inbox)) err(1, "pipe");
    fcntl(loops[i].inbox[0], F_SETPIPE_SZ, 1 << 20);
    watch(&loops[i], loops[i].inbox[0], NULL);
  }
  start_loops(serve_loop);
  for (long accepted = 0;; accepted++) {
    int socket = accept(listener, NULL, NULL);
    if (socket < 0) err(1, "accept");
    Peer *peer = calloc(1, sizeof *peer);
    peer->tls = SSL_new(context);
    SSL_set_fd(peer->tls, socket);
    SSL_set_accept_state(peer->tls);
    watch(&loops[accepted % loop_count], socket, peer);
  }
}

// The crowd.

typedef struct {
  int64_t due_micros;
  int sender, room, stage;
} Message;

static bool speaks_irc;
static Peer *readers;
static int reader_count;
static Message *messages;

// The loops send the messages before this one, each when it is due.
static atomic_int released;

static uint64_t digest_of(uint64_t serial) {
  uint64_t mixed = (serial + 1) * 0x9e3779b97f4a7c15;
  return (mixed ^ mixed >> 32) * 0xd6e8feb86659fd93;
}

static void take_news(Loop *loop, Peer *peer, char *line) {
  char *mark = strchr(line, '~');
  if (mark && mark[1] >= '0' && mark[1] <= '9') {
    int serial = atoi(mark + 1);
    Message *message = &messages[serial];
    int64_t millis = (now_micros() - message->due_micros) / 1000;
    if (message->room != ANNOUNCEMENTS)
      loop->waits[message->stage][millis < WAIT_MILLIS_MAX ? millis : WAIT_MILLIS_MAX]++;
    peer->digest += digest_of(serial);
    atomic_fetch_add_explicit(&loop->deliveries, 1, memory_order_release);
  } else if (!strncmp(line, "PING", 4)) {
    say(peer, "PONG%s\n", line + 4);
  } else if (strstr(line, " 001 ")) {
    say(peer, "JOIN #r%d,#r%d\r\n", ANNOUNCEMENTS, peer->room);
  }
}

static void send_message(int serial) {
  Message *message = &messages[serial];
  Peer *sender = &readers[message->sender];
  char text[TEXT_BYTES + 1] = {0};
  memset(text, 'x', TEXT_BYTES);
  text[sprintf(text, "~%d", serial)] = ' ';
  if (speaks_irc) {
    say(sender, "PRIVMSG #r%d :%s\r\n", message->room, text);
    // IRC does not give a sender her own.
    sender->digest += digest_of(serial);
  } else {
    say(sender, "PUB r%d %d\r\n%s\r\n", message->room, TEXT_BYTES, text);
  }
}

static void *crowd_loop(void *argument) {
  Loop *loop = argument;
  for (int next = 0;;) {
    for (; next < released && messages[next].due_micros <= now_micros(); next++)
      if (&loops[messages[next].sender % loop_count] == loop) send_message(next);
    struct epoll_event events[64];
    int count = epoll_wait(loop->epoll, events, 64, 1);
    for (int i = 0; i < count; i++) read_lines(loop, events[i].data.ptr, take_news);
  }
  return NULL;
}

// The nth room is chosen an nth as often as the first.
static int draw_room(int room_count) {
  double weight = 0;
  int chosen = 1;
  for (int n = 1; n <= room_count; n++) {
    weight += 1.0 / n;
    if (drand48() * weight < 1.0 / n) chosen = n;
  }
  return chosen;
}

static void connect_reader(int number, SSL_CTX *context, bool greets_in_clear) {
  Peer *peer = &readers[number];
  struct sockaddr_in address = server_address();
  int connection = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(connection, (void *)&address, sizeof address)) err(1, "connect");
  char greeting[LINE_BYTES_MAX];
  if (greets_in_clear && read(connection, greeting, sizeof greeting) <= 0) err(1, "no greeting");
  peer->tls = SSL_new(context);
  SSL_set_fd(peer->tls, connection);
  if (SSL_connect(peer->tls) != 1) errx(1, "the TLS handshake failed");
  if (speaks_irc) say(peer, "NICK n%d\r\nUSER n 0 * :n\r\n", number);
  else say(peer, "CONNECT {\"verbose\":false}\r\nSUB r%d 1\r\nSUB r%d 2\r\n", ANNOUNCEMENTS, peer->room);
  watch(&loops[number % loop_count], connection, peer);
}

// The number that follows this text in the file.
static long number_after(const char *path, const char *key) {
  FILE *file = fopen(path, "r");
  if (!file) err(1, "%s", path);
  char line[LINE_BYTES_MAX], *found = NULL;
  while (!found && fgets(line, sizeof line, file)) found = strstr(line, key);
  fclose(file);
  return found ? atol(found + strlen(key)) : 0;
}

static double processor_seconds(int pid) {
  clockid_t clock;
  struct timespec time;
  if (clock_getcpuclockid(pid, &clock) || clock_gettime(clock, &time)) errx(1, "the server died");
  return time.tv_sec + time.tv_nsec / 1e9;
}

static long count_deliveries(void) {
  long count = 0;
  for (int i = 0; i < loop_count; i++) count += loops[i].deliveries;
  return count;
}

static int quantile_millis(int stage, double share) {
  long total = 0, sums[WAIT_MILLIS_MAX + 1];
  for (int millis = 0; millis <= WAIT_MILLIS_MAX; millis++) {
    for (int i = 0; i < loop_count; i++) total += loops[i].waits[stage][millis];
    sums[millis] = total;
  }
  int millis = 0;
  while (sums[millis] < share * total) millis++;
  return millis + 1;
}

static int room_sizes[ROOMS_MAX];
static uint64_t room_digests[ROOMS_MAX];

// An open loop: messages are due at random moments, whatever the server does. Stage 0 warms up.
static void play(int stage, int rate, int seconds, int server) {
  long before = count_deliveries(), owed = 0, wire_bytes = number_after("/proc/net/dev", "lo:");
  double processor = processor_seconds(server);
  int64_t start = now_micros() + SECOND / 10, announce_at = start, end = start + seconds * SECOND;
  int talkers = reader_count < TALKERS_MAX ? reader_count : TALKERS_MAX, serial = released;
  int last = serial + 2 * rate * seconds + 100;
  for (int64_t due = start; due < end && serial < last; due -= log(1 - drand48()) * SECOND / rate) {
    int sender = talkers * pow(drand48(), 1.5);
    int room = due >= announce_at ? ANNOUNCEMENTS : readers[sender].room;
    if (room == ANNOUNCEMENTS) announce_at += 5 * SECOND;
    owed += room_sizes[room] - speaks_irc;
    room_digests[room] += digest_of(serial);
    messages[serial++] = (Message){due, sender, room, stage};
  }
  released = serial;
  while (now_micros() < end) usleep(10000);
  while (count_deliveries() - before < owed && now_micros() < end + DRAIN_SECONDS * SECOND)
    usleep(10000);
  long deliveries = count_deliveries() - before;
  if (stage == 0) return;
  printf("%d messages a second:\n  session rooms: p50 %d, p99 %d ms\n", rate,
         quantile_millis(stage, 0.5), quantile_millis(stage, 0.99));
  printf("  %ld deliveries: %.0f a core-second, %.0f wire bytes each\n", deliveries,
         deliveries / (processor_seconds(server) - processor),
         (double)(number_after("/proc/net/dev", "lo:") - wire_bytes) / deliveries);
}

static int crowd(const char *protocol, int server, int count, char **words) {
  speaks_irc = !strcmp(protocol, "irc");
  reader_count = atoi(words[0]);
  int room_count = atoi(words[1]), warm_up = atoi(words[3]), seconds = atoi(words[4]);
  int rate_count = count - 5;
  char **rates = words + 5;
  if (reader_count < 1 || room_count < 1 || room_count >= ROOMS_MAX || rate_count >= STAGES_MAX)
    errx(2, "too few or too many readers, rooms or rates");
  srand48(atol(words[2]));
  size_t capacity = 2L * atoi(rates[0]) * warm_up + 100;
  for (int i = 0; i < rate_count; i++) capacity += 2L * atoi(rates[i]) * seconds + 100;
  messages = calloc(capacity, sizeof *messages);
  readers = calloc(reader_count, sizeof *readers);
  room_sizes[ANNOUNCEMENTS] = reader_count;
  start_loops(crowd_loop);
  SSL_CTX *context = tls_context(TLS_client_method());
  for (int i = 0; i < reader_count; i++) {
    room_sizes[readers[i].room = draw_room(room_count)]++;
    connect_reader(i, context, !strcmp(protocol, "nats"));
  }
  // IRC takes seconds to let a client in, and only then takes its joins.
  sleep(3);
  for (double before = -1; processor_seconds(server) - before > 0.1; sleep(1))
    before = processor_seconds(server);

  play(0, atoi(rates[0]), warm_up, server);
  for (int i = 0; i < rate_count; i++) play(1 + i, atoi(rates[i]), seconds, server);
  char status[64];
  sprintf(status, "/proc/%d/status", server);
  printf("peak resident memory: %ld MiB\n", number_after(status, "VmHWM:") >> 10);
  int wrong = 0;
  for (Peer *each = readers; each < readers + reader_count; each++)
    wrong += each->digest != room_digests[ANNOUNCEMENTS] + room_digests[each->room];
  if (wrong == 0) puts("every reader got every message once");
  else printf("%d readers did not get every message once\n", wrong);
  return wrong > 0;
}

int main(int count, char **words) {
  bool serves = count == 5 && !strcmp(words[1], "serve");
  if (!serves && count < 10) errx(2, "see the first lines of fanout-peers.c");
  loop_count = atoi(words[serves ? 2 : 3]);
  if (loop_count < 1 || loop_count > THREADS_MAX) errx(2, "too few or too many threads");
  signal(SIGPIPE, SIG_IGN);
  setbuf(stdout, NULL);
  for (int i = 0; i < loop_count; i++) loops[i].epoll = epoll_create1(0);
  if (serves) serve(words[3], words[4]);
  // The loops still run, and would meet OpenSSL's cleaning up.
  _exit(crowd(words[1], atoi(words[2]), count - 4, words + 4));
}
