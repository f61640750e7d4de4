// Preloaded, it makes each name lookup take longer than a connection's timeout, and answers it with 127.0.0.1.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

typedef int (*Resolver)(const char *, const char *, const struct addrinfo *, struct addrinfo **);

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    sleep(3);
    return ((Resolver)dlsym(RTLD_NEXT, "getaddrinfo"))("127.0.0.1", service, hints, result);
}
