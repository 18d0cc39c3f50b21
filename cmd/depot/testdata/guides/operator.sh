# An operator follows deploy.md, upgrade.md and runbook.md. A line "#> PAGE: TEXT" stands for that page's first block of
# commands that holds the text. The lines between are the steps that the guides give in words, and the checks.
# This runs in namespaces of its own, where each machine is an address and a folder, and York's is /var/lib/depot.
cd "$TMPDIR"
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
ip link set lo up
n=0
for name in {york,leeds,crewe,derby}.hollin.example derby.new.example; do
	ip address add 192.0.2.$((++n)) dev lo
	echo "192.0.2.$n $name" >>hosts
done
mount --bind hosts /etc/hosts
export DEPOT_GOSSIP_INTERVAL=100ms DEPOT_MEMORY=64MiB GORACE=atexit_sleep_ms=0

start() { # a member, and its host if that is not the usual one
	local host=${2:-$1.hollin.example}
	depot serve --dir machines/$1 --listen $host:7400 --peer-listen $host:7401 2>>$1.log &
	echo $! >$1.pid
}
stop() { kill $(cat $1.pid) && wait $(cat $1.pid); }
at() { depot "${@:2}" --url https://$1.hollin.example:7400; }
says() { "${@:2}" 2>&1 | tee /dev/stderr | grep -E "$1" >/dev/null; }
until_says() {
	local end=$((SECONDS + 90))
	until "${@:2}" 2>&1 | grep -E "$1"; do
		((SECONDS < end)) || says "$@"
		sleep 0.1
	done
}
copy_identities() {
	for member in york leeds crewe; do cp hollin/$member/identity/* machines/$member/identity; done
	for member in leeds crewe; do stop $member && start $member; done
}

# These stand in for York's system. scripts/test-package installs the real package.
systemctl() {
	case "$*" in
	'enable --now depot' | 'start depot') start york ;;
	'stop depot') stop york ;;
	'restart depot') stop york && start york ;;
	*) false ;;
	esac
}
chown() { test -d "${@: -1}"; }
sudo() { test "$1 $2" = '-u depot' && "${@:3}"; }
curl() { command curl --insecure "${@/http:\/\/127.0.0.1/https://york.hollin.example}"; }

# Deploying.
#> deploy.md: cluster init
mkdir -p machines/york && cp -r hollin/york . && cp -r hollin/{leeds,crewe} machines
#> deploy.md: rm -r hollin
#> deploy.md: systemctl enable
start leeds && start crewe
#> deploy.md: readyz
#> deploy.md: member list
#> deploy.md: depot patch
#> deploy.md: token create
until_says 'in service' at crewe get wagon/7

# A backup undoes a mistake.
#> upgrade.md: depot backup
depot delete wagon/7
#> upgrade.md: depot restore
#> upgrade.md: unshare
#> upgrade.md: depot import
says 'in service' depot get wagon/7

# Derby opens, moves and closes.
#> runbook.md: member list
#> runbook.md: member add
cp -r hollin/derby machines && start derby
until_says 'in service' at derby get wagon/7
#> runbook.md: set-address
cp hollin/derby/identity/member.crt machines/derby/identity
stop derby && start derby derby.new.example
until_says 'derby.new.example:7401 +current' depot member list
#> runbook.md: member remove
until_says 'removed from the cluster \(member_removed\)' depot status --url https://derby.new.example:7400
stop derby

# Certificates, tokens and keys.
#> runbook.md: renew --all
#> runbook.md: token revoke
says 'york-tablets .* revoked' depot token list
old_token="--token $(cat hollin/admin/token) --ca hollin/admin/ca.crt"
#> runbook.md: cluster rotate
copy_identities
#> runbook.md: systemctl restart
until_says 'york is ready' depot status $old_token
#> runbook.md: rotate --finish
copy_identities
#> runbook.md: systemctl restart
until_says 'york is ready' depot status
says unauthenticated depot status $old_token

# York loses its disk while Crewe is away.
until_says 'leeds is ready' at leeds status
at leeds backup /var/tmp/leeds.tar
stop crewe && stop york && rm -r machines/york/data
#> runbook.md: depot restore
#> runbook.md: systemctl enable
until_says 'has yet to hear from crewe, and is level with all the rest' depot status
#> runbook.md: member excuse
until_says 'in service' depot get wagon/7
start crewe
#> runbook.md: depot scrub

# A write that only York's folder holds is salvaged.
until_says 'crewe is ready' at crewe status
stop leeds && stop crewe
depot patch wagon/8 '{"status": "unsent"}'
#> runbook.md: mv /var/lib/depot/data
start leeds && start crewe
until_says 'york is ready' depot status
depot get wagon/8 && exit 1
#> runbook.md: depot salvage
until_says unsent at leeds get --docs wagon/8
#> runbook.md: depot verify
#> upgrade.md: depot cluster upgrade

# With no other member to repair it, York gives up the records of a lost table.
stop leeds && stop crewe && stop york
rm $(ls -S machines/york/data/store/*.sst | head -1)
#> runbook.md: give-up
test -d machines/york/data.damaged

# A folder of release 1.1 is upgraded.
rm -r machines/york && mv "$OLD_YORK" machines/york
ln -s "$(type -P depot)" depot
#> upgrade.md: migrate --check
start york
until test -d machines/york/data/before-2.0 && curl -s http://127.0.0.1:7400/healthz; do sleep 0.1; done
stop york
