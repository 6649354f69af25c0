// How much the given processors slow each other, with no memory traffic and nothing shared.
//
//   control wide|narrow CPU...
//
// Runs one pinned thread on each, and prints their mean speed in millions of rounds a second. `wide` has ten independent
// chains of arithmetic and fills a core's issue slots; `narrow` has one chain and leaves most of them empty. Two hardware
// threads of one core slow only the first. A lower clock, or a host that takes time away, slows both.
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { BATCH = 100000, CHAINS = 10, THREADS_MAX = 1024 };
static const double SECONDS = 0.4;

static int wide;
static pthread_barrier_t start;

struct thread {
    pthread_t id;
    int cpu;
    double speed;
};

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void *run(void *argument) {
    struct thread *thread = argument;
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(thread->cpu, &set);
    if (sched_setaffinity(0, sizeof set, &set)) {
        perror("cannot pin");
        exit(1);
    }
    pthread_barrier_wait(&start);
    uint64_t chains[CHAINS] = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, rounds = 0;
    double started = now();
    for (; now() - started < SECONDS; rounds += BATCH) {
        for (uint64_t round = 0; round < BATCH; round++) {
            if (wide) {
#pragma GCC unroll 40
                for (int at = 0; at < 4 * CHAINS; at++) {
                    chains[at % CHAINS] += round;
                    __asm__ volatile("" : "+r"(chains[at % CHAINS]));
                }
            } else {
                chains[0] *= chains[0];
                __asm__ volatile("" : "+r"(chains[0]));
                chains[0] *= chains[0];
                __asm__ volatile("" : "+r"(chains[0]));
            }
        }
    }
    thread->speed = rounds / 1e6 / (now() - started);
    return NULL;
}

int main(int count, char **arguments) {
    static struct thread threads[THREADS_MAX];
    int cpus = count - 2;
    if (cpus < 1 || cpus > THREADS_MAX) return 2;
    wide = !strcmp(arguments[1], "wide");
    pthread_barrier_init(&start, NULL, cpus);
    for (int at = 0; at < cpus; at++) {
        threads[at].cpu = atoi(arguments[at + 2]);
        pthread_create(&threads[at].id, NULL, run, &threads[at]);
    }
    double sum = 0;
    for (int at = 0; at < cpus; at++) {
        pthread_join(threads[at].id, NULL);
        sum += threads[at].speed;
    }
    printf("%.0f\n", sum / cpus);
}
