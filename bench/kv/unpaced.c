// Quillpath's bulk links replace BBR, whose timers are costly. Preloaded, this does so for its peers.

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int socket(int domain, int type, int protocol) {
    int made = syscall(SYS_socket, domain, type, protocol);
    char usual[16] = "";
    socklen_t length = sizeof usual;
    if (made >= 0 && !getsockopt(made, IPPROTO_TCP, TCP_CONGESTION, usual, &length) &&
        !strncmp(usual, "bbr", 3) && setsockopt(made, IPPROTO_TCP, TCP_CONGESTION, "cubic", 5))
        setsockopt(made, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
    return made;
}
