# Waits for the end of standard input, then kills the processes registered in directory $1.
# A registration is a file named <boot ID>.<PID>.<start time in clock ticks>, or tag-<TreeTag>.
trap '' HUP INT TERM
read -r _
read -r boot_id </proc/sys/kernel/random/boot_id
directory=$1
tags=
for registration in "$directory"/*; do
  identity=${registration##*/}
  case $identity in
  tag-[0-9]*)
    tags=${tags:+$tags|}${identity#tag-}
    continue
    ;;
  esac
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
# A process that became a daemon between two samples has only its tag. The second pass finds the
# children that were forked during the first.
if [ -n "$tags" ]; then
  for _ in first second; do
    grep -l -s -E "^Max file locks +($tags) " /proc/[0-9]*/limits | while read -r limits; do
      pid=${limits#/proc/}
      kill -s KILL "${pid%/limits}"
    done
  done
  rm -f "$directory"/tag-*
fi
