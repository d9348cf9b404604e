// Preloaded, it kills a program just before its KILL_AT-th removal of a folder.
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

int rmdir(const char *path) {
    static int calls;
    if (++calls == atoi(getenv("KILL_AT"))) raise(SIGKILL);
    return unlinkat(AT_FDCWD, path, AT_REMOVEDIR);
}
