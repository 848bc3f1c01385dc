/* Preloaded into a machine's programs: their flushes queue for one disk, and each takes the time in a shared file.
   The kernel can cap a disk too, but only for root and outside any private namespace. */

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SECOND_NS 1000000000LL

static struct {
    _Atomic int64_t flush_ns, busy_until_ns;
} *disk;

__attribute__((constructor)) static void attach(void) {
    const char *path = getenv("ENBANC_FLUSHES");
    int file = path ? open(path, O_RDWR) : -1;
    if (file < 0) return;
    void *shared = mmap(NULL, sizeof *disk, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (shared != MAP_FAILED) disk = shared;
    close(file);
}

static void take_turn(void) {
    if (!disk || !disk->flush_ns) return;
    struct timespec at;
    clock_gettime(CLOCK_MONOTONIC, &at);
    int64_t now = at.tv_sec * SECOND_NS + at.tv_nsec, busy = disk->busy_until_ns, done;
    do done = (busy > now ? busy : now) + disk->flush_ns;
    while (!atomic_compare_exchange_weak(&disk->busy_until_ns, &busy, done));
    at = (struct timespec){done / SECOND_NS, done % SECOND_NS};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, NULL)) {}
}

int fsync(int file) {
    take_turn();
    return syscall(SYS_fsync, file);
}

int fdatasync(int file) {
    take_turn();
    return syscall(SYS_fdatasync, file);
}
