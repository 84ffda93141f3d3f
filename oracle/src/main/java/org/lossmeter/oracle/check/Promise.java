package org.lossmeter.oracle.check;

/** The promises of README.md and docs/guarantees.md. Every violation breaks one of them. */
public enum Promise {
  DURABLE_ACKS(
      "An ack counts only once a ledger majority has it; unrecorded acks are uncovered, never safe",
      "uncovered_acknowledged"),
  CLASSIFICATION(
      "Every issued write has exactly one class; a write on the new primary is never lost", "sent"),
  LOSS_WINDOWS(
      "Loss windows are per-client sequence numbers relative to the fault", "loss_windows_checked"),
  REPROCESSING(
      "Reprocessing gives identical numbers; a damaged recording is refused", "reprocessed"),
  LEDGER_MAJORITY(
      "A trial whose ledger lost its majority is invalid and has no counts", "majority_losses"),
  TRIAL_VERDICT(
      "zero_loss needs load, a failover, one settled primary and no absent ack",
      "zero_loss_checked"),
  CAMPAIGN_VERDICT(
      "No rerun, control or calibration turns a campaign's loss into zero_loss", "campaign_loss"),
  FINDINGS(
      "A round's loss stays in the campaign's bounds and sample through lost machines, signals, reruns and --resume",
      "campaign_rounds_with_loss"),
  RUNNING_FINDINGS(
      "A running trial lists each lost write in its own round, and its bounds hold that round's true loss",
      "published_loss"),
  LEDGER_MACHINE(
      "The failure of a machine with only a ledger minority costs no round", "machine_faults"),
  CONTINUATION(
      "A lost machine costs at most one round, and no round or write counts twice", "kept_rounds"),
  LEDGER_REPLACEMENT(
      "Lost ledger machines cost no round if each replacement has time to catch up",
      "replaced_ledger_nodes"),
  OLD_DISK(
      "A built-in node with an old or empty disk never votes before it catches up",
      "restored_disks"),
  LOSS_BOUNDS(
      "The true loss on every primary that served clients lies within its round's and its trial's bounds",
      "true_loss"),
  TIMEOUTS(
      "A worker that survives leaves nothing uncovered, so timeouts keep the bounds equal",
      "unanswered_with_equal_bounds"),
  UNCOVERED_LIMIT(
      "A dead worker leaves no more uncovered writes than documented", "uncovered_unsent"),
  LEDGER_STALL("A slow ledger stalls the clients, and the result says so", "ledger_stall_millis"),
  CALIBRATION("A calibration finds exactly the planted writes", "planted"),
  ROUNDS(
      "Each round's writes are classified by that round's primary, and stay lost if they reappear",
      "reappeared"),
  DOWNTIME(
      "The longest and the total write downtime are within 100 ms per gap of those on the wire",
      "downtimes_checked"),
  COMPLETION(
      "A trial ends with a result and leaves no process, whichever harness process fails",
      "harness_faults");

  private final String statement;
  private final String evidenceFigure;

  Promise(String statement, String evidenceFigure) {
    this.statement = statement;
    this.evidenceFigure = evidenceFigure;
  }

  public String getStatement() {
    return statement;
  }

  /** Returns the figure that is positive in a trial that exercised this promise. */
  public String getEvidenceFigure() {
    return evidenceFigure;
  }
}
