#!/bin/sh
# Makes the service's user and folder, and restarts a running member after an upgrade.
set -e
getent group depot >/dev/null || groupadd --system depot
getent passwd depot >/dev/null || useradd --system --gid depot --home-dir /var/lib/depot --shell /usr/sbin/nologin depot
[ -d /var/lib/depot ] || install -d -o depot -g depot -m 700 /var/lib/depot
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
	systemctl try-restart depot.service
fi
