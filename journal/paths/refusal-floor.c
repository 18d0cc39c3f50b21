// The least that a refusal costs: one read and one write for each, in batches, and nothing else.
// usage: floor ADDRESS PORT MICROSECONDS_BETWEEN_BATCHES. It prints its processor time for each refusal.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

static double seconds(clockid_t clock) {
	struct timespec t;
	clock_gettime(clock, &t);
	return t.tv_sec + t.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
	static const char answer[] = "HTTP/1.1 503 Service Unavailable\r\nRetry-After: 1\r\nContent-Length: 21\r\n\r\n{\"code\":\"overloaded\"}";
	static struct epoll_event events[4096];
	struct sockaddr_in address = {AF_INET, htons(atoi(argv[2])), {inet_addr(argv[1])}};
	int one = 1, listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), poller = epoll_create1(0);
	setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
	setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
	if (bind(listener, (void *)&address, sizeof address) || listen(listener, 4096)) return perror("listen"), 1;
	epoll_ctl(poller, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN, {.fd = listener}});
	double since = seconds(CLOCK_MONOTONIC), used = 0;
	for (long refused = 0;; usleep(atoi(argv[3]))) {
		int n = epoll_wait(poller, events, 4096, -1), fd;
		for (int i = 0; i < n; i++) {
			char request[4096];
			if ((fd = events[i].data.fd) == listener) {
				while ((fd = accept4(listener, 0, 0, SOCK_NONBLOCK)) >= 0)
					epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN | EPOLLET, {.fd = fd}});
			} else if (recv(fd, request, sizeof request, 0) <= 0) {
				close(fd);
			} else {
				send(fd, answer, sizeof answer - 1, MSG_NOSIGNAL), refused++;
			}
		}
		if (seconds(CLOCK_MONOTONIC) - since > 1) {
			double now = seconds(CLOCK_PROCESS_CPUTIME_ID);
			printf("%ld at %.1f us; ", refused, (now - used) * 1e6 / refused), fflush(stdout);
			since = seconds(CLOCK_MONOTONIC), used = now, refused = 0;
		}
	}
}
