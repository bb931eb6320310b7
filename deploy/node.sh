#!/bin/sh
# Runs `flotilla serve` in a container, and does what flotilla.service has systemd do.
# The image has it as flotilla-node. SIGTERM reaches the node as STOP_SIGNAL, if that is set.

# After a failed sync the kernel may still cache pages that the disk never got, and a node would take
# them for durable. A container is restarted whatever its exit code, so this holds it back.
failed=${TMPDIR:-/tmp}/sync-failed-$(cat /proc/sys/kernel/random/boot_id)
if [ -e "$failed" ]; then
	echo "a sync has failed: check the disk, and then reboot the machine or make this container anew" >&2
	exit 74
fi

# All pods of a set have one configuration. Those that are no founders join.
case ,$FLOTILLA_INIT in
*,"$FLOTILLA_NAME"=*) unset FLOTILLA_JOIN ;;
*) unset FLOTILLA_INIT ;;
esac

finish() {
	wait $!
	code=$?
	# The mark may lie on the disk that has failed. An exit without it would have the node started again.
	while [ $code = 74 ] && ! touch "$failed"; do sleep 1; done
	exit $code
}

flotilla serve "$@" &
trap 'kill -s "${STOP_SIGNAL:-TERM}" $!; finish' TERM
finish
