// Preloaded, it lets a process start no thread while the file $NO_THREADS exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

int pthread_create(pthread_t *id, const pthread_attr_t *how, void *(*work)(void *), void *given) {
    if (access(getenv("NO_THREADS"), F_OK) == 0) return EAGAIN;
    typeof(&pthread_create) create = dlsym(RTLD_NEXT, "pthread_create");
    return create(id, how, work, given);
}
