/* An LD_PRELOAD library that injects disk faults. disk_faults.py compiles and controls it.
 *
 * DISK_FAULTS_SYNC_DELAY_MICROSECONDS  delays every fsync and fdatasync of the process.
 * DISK_FAULTS_DATA_DIRECTORY           the files to which all other faults apply.
 * DISK_FAULTS_STATE_DIRECTORY          holds the control block and the undo logs.
 *
 * Before a file changes, the bytes that it loses are appended to INODE.undo, and a sync discards
 * the records that it covers. INODE.data is a hard link to the file, which follows renames and
 * prevents reuse of the inode. Directory operations and writes through mmap count as durable.
 *
 * The link is created before the log and deleted after it, under a lock of all threads and
 * processes. So every log has its link, wherever a process is killed.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
#define CURRENT_OFFSET (-1)
#define SYNC_MARKER (-1)

struct control_block {
    int32_t sync_delay_microseconds;
    int32_t fails_next_sync;
    int32_t is_full;
    /* The call that counts this down to 0 fails with EIO. */
    int32_t failing_call_number;
    /* The low 31 bits of the inode whose reads fail with EIO, or 0. */
    int32_t unreadable_inode;
    int32_t injected_error_count;
    /* The syncs that have fixed which writes they cover. */
    int32_t started_sync_count;
};

/* With offset SYNC_MARKER, file_size is the length of the undo log that a sync has covered. */
struct undo_header {
    int64_t offset;
    int64_t file_size;
    int64_t byte_count;
};

static volatile struct control_block *control;
static const char *data_directory, *state_directory;
static long fixed_delay_microseconds;
static pthread_mutex_t undo_mutex = PTHREAD_MUTEX_INITIALIZER;

static void lock_mutex(void) { pthread_mutex_lock(&undo_mutex); }
static void unlock_mutex(void) { pthread_mutex_unlock(&undo_mutex); }

static void abort_unless(int condition, const char *operation) {
    if (!condition) {
        perror(operation);
        abort();
    }
}

/* Return the descriptor that holds the lock. The mutex keeps a fork from inheriting it. */
static int lock_undo_logs(void) {
    lock_mutex();
    int descriptor = open(state_directory, O_RDONLY | O_CLOEXEC);
    while (flock(descriptor, LOCK_EX)) abort_unless(errno == EINTR, "disk_faults: flock");
    return descriptor;
}

static void unlock_undo_logs(int descriptor) {
    /* A child of vfork runs no fork handler, and shares the descriptor until its exec. */
    flock(descriptor, LOCK_UN);
    close(descriptor);
    unlock_mutex();
}

__attribute__((constructor)) static void load_settings(void) {
    const char *delay = getenv("DISK_FAULTS_SYNC_DELAY_MICROSECONDS");
    fixed_delay_microseconds = delay ? atol(delay) : 0;
    data_directory = getenv("DISK_FAULTS_DATA_DIRECTORY");
    state_directory = getenv("DISK_FAULTS_STATE_DIRECTORY");
    if (!data_directory || !state_directory) return;
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/control", state_directory);
    int descriptor = open(path, O_RDWR);
    void *block = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    abort_unless(block != MAP_FAILED, "disk_faults: mmap of the control block");
    close(descriptor);
    control = block;
    pthread_atfork(lock_mutex, unlock_mutex, unlock_mutex);
}

static int is_tracked(int descriptor, struct stat *status) {
    if (!control || fstat(descriptor, status) || !S_ISREG(status->st_mode)) return 0;
    char link_path[32], path[PATH_MAX] = "";
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    size_t length = strlen(data_directory);
    return status->st_nlink && readlink(link_path, path, sizeof path - 1) > 0 &&
           !strncmp(path, data_directory, length) && path[length] == '/';
}

static void format_state_path(char *path, const struct stat *status, const char *suffix) {
    snprintf(path, PATH_MAX, "%s/%ju.%s", state_directory, (uintmax_t)status->st_ino, suffix);
}

static void append_undo_record(const struct stat *status, struct undo_header header, void *bytes) {
    char path[PATH_MAX];
    format_state_path(path, status, "undo");
    int descriptor = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    struct iovec parts[] = {{&header, sizeof header}, {bytes, header.byte_count}};
    abort_unless(syscall(SYS_writev, descriptor, parts, 2) > 0, "disk_faults: undo log");
    close(descriptor);
}

static int inject_error(int error_number) {
    __sync_fetch_and_add(&control->injected_error_count, 1);
    errno = error_number;
    return -1;
}

static int is_failing_call(void) {
    return control->failing_call_number > 0 &&
           __sync_sub_and_fetch(&control->failing_call_number, 1) == 0;
}

/* Return -1 to fail a read. */
static int prepare_read(int descriptor) {
    struct stat status;
    if (!control || (control->failing_call_number <= 0 && !control->unreadable_inode)) return 0;
    if (!is_tracked(descriptor, &status)) return 0;
    int is_unreadable = (int32_t)(status.st_ino & INT32_MAX) == control->unreadable_inode;
    return is_unreadable || is_failing_call() ? inject_error(EIO) : 0;
}

/* Return -1 to fail a change of the directory entry at the absolute path. */
static int prepare_entry_change(const char *path) {
    if (!control || strncmp(path, data_directory, strlen(data_directory))) return 0;
    return is_failing_call() ? inject_error(EIO) : 0;
}

/* Save the bytes that a change of byte_count bytes at offset replaces. Return -1 to fail it. */
static int prepare_change(int descriptor, int64_t offset, int64_t byte_count) {
    struct stat status;
    if (!is_tracked(descriptor, &status)) return 0;
    if (control->is_full) return inject_error(ENOSPC);
    if (is_failing_call()) return inject_error(EIO);
    int flags = fcntl(descriptor, F_GETFL);
    if (flags & O_DSYNC) return 0;
    if (flags & O_APPEND) offset = status.st_size;
    if (offset == CURRENT_OFFSET) offset = lseek(descriptor, 0, SEEK_CUR);
    int64_t available_count = status.st_size > offset ? status.st_size - offset : 0;
    if (byte_count > available_count) byte_count = available_count;

    char source_path[32], link_path[PATH_MAX];
    snprintf(source_path, sizeof source_path, "/proc/self/fd/%d", descriptor);
    format_state_path(link_path, &status, "data");
    void *bytes = calloc(1, byte_count + 1);
    /* Closing a second descriptor would release the process's POSIX locks on the file. */
    int reader = (flags & O_ACCMODE) == O_RDWR ? descriptor : open(source_path, O_RDONLY);
    abort_unless(NEXT(pread)(reader, bytes, byte_count, offset) >= 0, "disk_faults: pread");
    if (reader != descriptor) close(reader);
    int lock = lock_undo_logs();
    if (!linkat(AT_FDCWD, source_path, AT_FDCWD, link_path, AT_SYMLINK_FOLLOW) || errno == EEXIST) {
        struct undo_header header = {offset, status.st_size, byte_count};
        append_undo_record(&status, header, bytes);
    } else {
        /* The file has been deleted meanwhile, so it has nothing to undo. */
        abort_unless(errno == ENOENT, "disk_faults: linkat");
    }
    unlock_undo_logs(lock);
    free(bytes);
    return 0;
}

static int run_sync(int descriptor, int (*sync_function)(int)) {
    __sync_fetch_and_add(&control->started_sync_count, 1);
    if (control->sync_delay_microseconds) usleep(control->sync_delay_microseconds);
    if (__sync_lock_test_and_set(&control->fails_next_sync, 0)) return inject_error(EIO);
    return is_failing_call() ? inject_error(EIO) : sync_function(descriptor);
}

/* Discard the first covered_size bytes of the undo log that is open as log_descriptor. */
static void discard_records(const struct stat *status, int log_descriptor, int64_t covered_size) {
    char path[PATH_MAX];
    struct stat log_status;
    int lock = lock_undo_logs();
    abort_unless(!fstat(log_descriptor, &log_status), "disk_faults: fstat");
    if (!log_status.st_nlink) {
        /* An overlapping sync has deleted this log. A log of the same name has only later writes. */
    } else if (log_status.st_size == covered_size) {
        format_state_path(path, status, "undo");
        unlink(path);
        format_state_path(path, status, "data");
        unlink(path);
    } else {
        append_undo_record(status, (struct undo_header){SYNC_MARKER, covered_size, 0}, NULL);
    }
    unlock_undo_logs(lock);
}

static int sync_file(int descriptor, int (*sync_function)(int)) {
    struct stat status;
    if (fixed_delay_microseconds) usleep(fixed_delay_microseconds);
    if (!is_tracked(descriptor, &status)) return sync_function(descriptor);
    char path[PATH_MAX];
    format_state_path(path, &status, "undo");
    int lock = lock_undo_logs();
    int log_descriptor = open(path, O_RDONLY | O_CLOEXEC);
    abort_unless(log_descriptor >= 0 || errno == ENOENT, "disk_faults: undo log");
    int64_t covered_size = log_descriptor < 0 ? 0 : lseek(log_descriptor, 0, SEEK_END);
    unlock_undo_logs(lock);
    int result = run_sync(descriptor, sync_function);
    if (log_descriptor < 0) return result;
    if (!result) discard_records(&status, log_descriptor, covered_size);
    close(log_descriptor);
    return result;
}

static int64_t sum_lengths(const struct iovec *parts, int part_count) {
    int64_t total = 0;
    for (int index = 0; index < part_count; index++) total += parts[index].iov_len;
    return total;
}

int fsync(int descriptor) { return sync_file(descriptor, NEXT(fsync)); }
int fdatasync(int descriptor) { return sync_file(descriptor, NEXT(fdatasync)); }

/* Sockets share write and writev, so these two avoid the cost of dlsym. */
ssize_t write(int descriptor, const void *bytes, size_t count) {
    if (prepare_change(descriptor, CURRENT_OFFSET, count)) return -1;
    return syscall(SYS_write, descriptor, bytes, count);
}

ssize_t writev(int descriptor, const struct iovec *parts, int count) {
    if (prepare_change(descriptor, CURRENT_OFFSET, sum_lengths(parts, count))) return -1;
    return syscall(SYS_writev, descriptor, parts, count);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t count, off64_t offset) {
    if (prepare_change(descriptor, offset, count)) return -1;
    return syscall(SYS_pwrite64, descriptor, bytes, count, offset);
}

ssize_t pwritev64v2(int descriptor, const struct iovec *parts, int count, off64_t offset,
                    int flags) {
    if (prepare_change(descriptor, offset, sum_lengths(parts, count))) return -1;
    return NEXT(pwritev64v2)(descriptor, parts, count, offset, flags);
}

int ftruncate64(int descriptor, off64_t size) {
    return prepare_change(descriptor, size, INT64_MAX) ? -1 : NEXT(ftruncate64)(descriptor, size);
}

ssize_t pwrite(int descriptor, const void *bytes, size_t count, off_t offset) {
    return pwrite64(descriptor, bytes, count, offset);
}

int ftruncate(int descriptor, off_t size) { return ftruncate64(descriptor, size); }

ssize_t read(int descriptor, void *bytes, size_t count) {
    return prepare_read(descriptor) ? -1 : syscall(SYS_read, descriptor, bytes, count);
}

ssize_t pread64(int descriptor, void *bytes, size_t count, off64_t offset) {
    return prepare_read(descriptor) ? -1 : syscall(SYS_pread64, descriptor, bytes, count, offset);
}

ssize_t pread(int descriptor, void *bytes, size_t count, off_t offset) {
    return pread64(descriptor, bytes, count, offset);
}

int rename(const char *source, const char *destination) {
    return prepare_entry_change(destination) ? -1 : NEXT(rename)(source, destination);
}

int link(const char *source, const char *destination) {
    return prepare_entry_change(destination) ? -1 : NEXT(link)(source, destination);
}

int unlink(const char *path) { return prepare_entry_change(path) ? -1 : NEXT(unlink)(path); }
