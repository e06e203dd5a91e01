# Runs the named stages of a script, and fails if any of them has failed. To be sourced by bash.

declare -A running_stages=()
failed_stages=()

time_stage() {
  local name=$1 start_seconds=$SECONDS exit_status=0
  "${@:2}" || exit_status=$?
  echo "stage $name took $((SECONDS - start_seconds)) s, exit_status=$exit_status"
  return "$exit_status"
}

# Usage: run_stage NAME COMMAND... A failure is reported by wait_for_stages.
run_stage() {
  time_stage "$@" || failed_stages+=("$1")
}

# Like run_stage, in the background. The output is printed by wait_for_stages.
start_stage() {
  local log_file
  log_file=$(mktemp)
  time_stage "$@" >"$log_file" 2>&1 &
  running_stages[$1]="$! $log_file"
}

wait_for_stages() {
  local name pid log_file
  for name in "${!running_stages[@]}"; do
    read -r pid log_file <<<"${running_stages[$name]}"
    wait "$pid" || failed_stages+=("$name")
    cat "$log_file"
    rm "$log_file"
  done
  running_stages=()
  if ((${#failed_stages[@]} > 0)); then
    echo "failed stages: ${failed_stages[*]}" >&2
    return 1
  fi
}
