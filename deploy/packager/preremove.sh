#!/bin/sh
# Stops the member when the package is removed: dpkg then passes "remove", and rpm "0".
# /var/lib/depot stays, even on a purge, since it may hold the only copy of an edit.
set -e
if [ "$1" = remove ] || [ "$1" = 0 ]; then
	[ ! -d /run/systemd/system ] || systemctl disable --now depot.service
fi
