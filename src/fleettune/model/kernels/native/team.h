/* Helpers: threads that take parts of the kernels which one thread calls, so that idle cores shorten its product.

   The caller takes parts too, and waits only for those that a helper has begun. So a helper that is asleep, or has no
   core, holds nothing up. One with nothing to do offers its core to others, and soon sleeps. */
#pragma once

#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>

#include "matrix.h"

#define IDLE_TURNS 1000 /* about half a millisecond, which outlasts the Python between two kernels */

typedef const char *(*Kernel)(const Matrix *arguments, Part part);

static struct {
    Kernel kernel;
    const Matrix *arguments;
    const char *_Atomic need;
    _Atomic int parts, unclaimed, unfinished, awake;
    int started;
    pthread_mutex_t lock;
    pthread_cond_t wanted;
} team = {.lock = PTHREAD_MUTEX_INITIALIZER, .wanted = PTHREAD_COND_INITIALIZER};

static const char *run_part(Kernel kernel, const Matrix *arguments, Part part) {
#ifdef __x86_64__ /* a subnormal result costs a hundred cycles here, so it is made zero */
    const unsigned mode = __builtin_ia32_stmxcsr();
    __builtin_ia32_ldmxcsr(mode | 1 << 15);
#endif
    const char *need = kernel(arguments, part);
#ifdef __x86_64__
    __builtin_ia32_ldmxcsr(mode);
#endif
    return need;
}

/* Returns whether there was one to take. */
static bool take_part(void) {
    int left = team.unclaimed;
    if (!left || !atomic_compare_exchange_strong(&team.unclaimed, &left, left - 1)) return left;
    const char *need = run_part(team.kernel, team.arguments, (Part){team.parts - left, team.parts});
    if (need) team.need = need;
    team.unfinished--;
    return true;
}

/* A helper's life. It is wanted while kernels have more parts than its number. */
static void *help(void *number) {
    while (true) {
        team.awake++;
        for (int idle = 0; idle < IDLE_TURNS && (intptr_t)number < team.parts; idle++)
            if (take_part()) idle = 0;
            else sched_yield();
        team.awake--;
        pthread_mutex_lock(&team.lock);
        pthread_cond_wait(&team.wanted, &team.lock); /* if it misses a call, the next kernel makes another */
        pthread_mutex_unlock(&team.lock);
    }
}

static const char *run_in_parts(Kernel kernel, const Matrix *arguments, int parts) {
    team.kernel = kernel, team.arguments = arguments, team.need = NULL;
    team.parts = team.unfinished = parts;
    team.unclaimed = parts;
    for (pthread_t helper; team.started < parts - 1; team.started++)
        if (pthread_create(&helper, NULL, help, (void *)(intptr_t)(team.started + 1))) break;
    if (team.awake < parts - 1) pthread_cond_broadcast(&team.wanted);
    while (take_part()) continue;
    while (team.unfinished) sched_yield();
    return team.need;
}
