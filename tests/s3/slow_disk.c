/* Preloaded by measure_overload.py. Once FLAG_FILE exists, the process completes one fdatasync at
   a time, in DELAY_US. */
#define _GNU_SOURCE
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_mutex_t device = PTHREAD_MUTEX_INITIALIZER;

int fdatasync(int descriptor) {
    if (access(FLAG_FILE, F_OK) == 0) {
        pthread_mutex_lock(&device);
        usleep(DELAY_US);
        pthread_mutex_unlock(&device);
    }
    return syscall(SYS_fdatasync, descriptor);
}
