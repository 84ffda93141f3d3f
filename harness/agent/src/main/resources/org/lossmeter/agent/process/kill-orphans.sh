# Waits for the end of standard input, then kills the processes registered in directory $1.
# A registration is a file named <boot ID>.<PID>.<start time in clock ticks>.
trap '' HUP INT TERM
read -r _
read -r boot_id </proc/sys/kernel/random/boot_id
for registration in "$1"/*; do
  identity=${registration##*/}
  pid=${identity#*.}
  pid=${pid%.*}
  if read -r stat <"/proc/$pid/stat"; then
    # The command name may contain spaces. The start time is the 20th field after it.
    # shellcheck disable=SC2086
    set -- ${stat##*) }
    if [ "$identity" = "$boot_id.$pid.${20}" ]; then
      # The third field after the name is the process group, which ends with its leader.
      if [ "$3" = "$pid" ]; then
        kill -s KILL -- "-$pid"
      fi
      kill -s KILL "$pid"
    fi
  fi
  rm -f "$registration"
done
