// The CPU time that a load's TCP traffic alone costs on loopback, in microseconds per write.
//
// Usage: tcp_floor CLIENT_COUNT CLIENT_SKEW RATE SECONDS
//
// As in a trial, two worker threads send on a 1 ms tick, with one connection per client and a Zipf distribution of
// the writes. The server thread reads and answers once per 20 ms group commit. Nothing is parsed, stored or replicated.
#define _GNU_SOURCE
#include <err.h>
#include <math.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum {
  WORKER_COUNT = 2,
  MAX_CLIENT_COUNT = 10000,
  REQUEST_BYTES = 57,
  REPLY_BYTES = 7,
  BUFFER_BYTES = 1 << 20,
  TICK_NANOS = 1000000,
  GROUP_COMMIT_NANOS = 20000000,
  NANOS_PER_SECOND = 1000000000,
};

struct connection {
  int client_socket;
  int server_socket;
  // The Zipf weight of this client and of its worker's clients with a lower index.
  double cumulative_weight;
};

static struct connection connections[MAX_CLIENT_COUNT];
static double worker_weights[WORKER_COUNT];
static double total_weight;
static int client_count;
static double rate;
static atomic_long received_reply_bytes;

static long check_result(long result, const char *function_name) {
  if (result < 0) err(EXIT_FAILURE, "%s", function_name);
  return result;
}

static long read_nanos(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * NANOS_PER_SECOND + time.tv_nsec;
}

// Sleeps until the next multiple of interval_nanos, and returns that time.
static long wait_for_tick(long interval_nanos) {
  long tick_nanos = (read_nanos(CLOCK_MONOTONIC) / interval_nanos + 1) * interval_nanos;
  struct timespec deadline = {tick_nanos / NANOS_PER_SECOND, tick_nanos % NANOS_PER_SECOND};
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL);
  return tick_nanos;
}

static void register_socket(int epoll, int socket, int client_index) {
  check_result(setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int)), "setsockopt");
  struct epoll_event event = {.events = EPOLLIN, .data.u32 = client_index};
  check_result(epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &event), "epoll_ctl");
}

// A worker has every WORKER_COUNT-th client.
static int draw_client_index(int worker_index, unsigned short random_state[3]) {
  double weight = erand48(random_state) * worker_weights[worker_index];
  int low = 0;
  int high = (client_count - 1 - worker_index) / WORKER_COUNT;
  while (low < high) {
    int middle = (low + high) / 2;
    if (connections[middle * WORKER_COUNT + worker_index].cumulative_weight < weight) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low * WORKER_COUNT + worker_index;
}

static void send_zeros(int socket, long byte_count) {
  static char zeros[BUFFER_BYTES];
  while (byte_count > 0) {
    byte_count -= check_result(send(socket, zeros, byte_count < BUFFER_BYTES ? byte_count : BUFFER_BYTES, 0), "send");
  }
}

static void *run_worker(void *argument) {
  int worker_index = (int)(long)argument;
  int epoll = check_result(epoll_create1(0), "epoll_create1");
  for (int index = worker_index; index < client_count; index += WORKER_COUNT) {
    register_socket(epoll, connections[index].client_socket, index);
  }
  char buffer[BUFFER_BYTES];
  struct epoll_event events[MAX_CLIENT_COUNT];
  int request_counts[MAX_CLIENT_COUNT] = {0};
  int due_indexes[MAX_CLIENT_COUNT];
  unsigned short random_state[3] = {1, 2, worker_index};
  double writes_per_nano = rate * worker_weights[worker_index] / total_weight / NANOS_PER_SECOND;
  long start_nanos = wait_for_tick(TICK_NANOS);
  for (long sent_count = 0;;) {
    long scheduled_count = (wait_for_tick(TICK_NANOS) - start_nanos) * writes_per_nano;
    int event_count = epoll_wait(epoll, events, client_count, 0);
    for (int index = 0; index < event_count; index++) {
      int socket = connections[events[index].data.u32].client_socket;
      received_reply_bytes += check_result(recv(socket, buffer, sizeof buffer, 0), "recv");
    }
    int due_count = 0;
    for (; sent_count < scheduled_count; sent_count++) {
      int client_index = draw_client_index(worker_index, random_state);
      if (request_counts[client_index]++ == 0) due_indexes[due_count++] = client_index;
    }
    for (int index = 0; index < due_count; index++) {
      int client_index = due_indexes[index];
      send_zeros(connections[client_index].client_socket, (long)request_counts[client_index] * REQUEST_BYTES);
      request_counts[client_index] = 0;
    }
  }
  return NULL;
}

static void *run_server(void *argument) {
  int epoll = check_result(epoll_create1(0), "epoll_create1");
  for (int index = 0; index < client_count; index++) register_socket(epoll, connections[index].server_socket, index);
  char buffer[BUFFER_BYTES];
  struct epoll_event events[MAX_CLIENT_COUNT];
  long unanswered_bytes[MAX_CLIENT_COUNT] = {0};
  for (;;) {
    wait_for_tick(GROUP_COMMIT_NANOS);
    int event_count = epoll_wait(epoll, events, client_count, 0);
    for (int index = 0; index < event_count; index++) {
      int client_index = events[index].data.u32;
      int socket = connections[client_index].server_socket;
      unanswered_bytes[client_index] += check_result(recv(socket, buffer, sizeof buffer, 0), "recv");
      send_zeros(socket, unanswered_bytes[client_index] / REQUEST_BYTES * REPLY_BYTES);
      unanswered_bytes[client_index] %= REQUEST_BYTES;
    }
  }
  return argument;
}

static void connect_clients(double client_skew) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
  socklen_t address_length = sizeof address;
  int listener = check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
  check_result(bind(listener, (struct sockaddr *)&address, address_length), "bind");
  check_result(listen(listener, 1), "listen");
  check_result(getsockname(listener, (struct sockaddr *)&address, &address_length), "getsockname");
  for (int index = 0; index < client_count; index++) {
    struct connection *connection = &connections[index];
    connection->client_socket = check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
    check_result(connect(connection->client_socket, (struct sockaddr *)&address, address_length), "connect");
    connection->server_socket = check_result(accept(listener, NULL, NULL), "accept");
    double weight = pow(index + 1, -client_skew);
    total_weight += weight;
    worker_weights[index % WORKER_COUNT] += weight;
    connection->cumulative_weight = worker_weights[index % WORKER_COUNT];
  }
}

static void start_thread(void *(*function)(void *), long argument) {
  pthread_t thread;
  if (pthread_create(&thread, NULL, function, (void *)argument) != 0) errx(EXIT_FAILURE, "pthread_create failed");
}

int main(int argc, char **argv) {
  if (argc != 5) errx(EXIT_FAILURE, "usage: tcp_floor CLIENT_COUNT CLIENT_SKEW RATE SECONDS");
  client_count = atoi(argv[1]);
  rate = atof(argv[3]);
  int seconds = atoi(argv[4]);
  if (client_count < WORKER_COUNT || client_count > MAX_CLIENT_COUNT || rate <= 0 || seconds <= 0) {
    errx(EXIT_FAILURE, "CLIENT_COUNT must be %d to %d, and RATE and SECONDS positive", WORKER_COUNT, MAX_CLIENT_COUNT);
  }
  connect_clients(atof(argv[2]));
  start_thread(run_server, 0);
  for (int index = 0; index < WORKER_COUNT; index++) start_thread(run_worker, index);

  sleep(1);  // Excludes TCP's slow start.
  long start_cpu_nanos = read_nanos(CLOCK_PROCESS_CPUTIME_ID);
  long start_reply_bytes = received_reply_bytes;
  sleep(seconds);
  long cpu_nanos = read_nanos(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_nanos;
  long reply_count = (received_reply_bytes - start_reply_bytes) / REPLY_BYTES;
  if (reply_count < 0.95 * rate * seconds) {
    errx(EXIT_FAILURE, "received %ld replies, expected %.0f", reply_count, rate * seconds);
  }
  printf("%.3f\n", cpu_nanos / 1e3 / reply_count);
}
