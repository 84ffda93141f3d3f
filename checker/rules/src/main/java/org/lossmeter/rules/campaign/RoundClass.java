package org.lossmeter.rules.campaign;

/** How one injected fault enters a campaign's sample. */
public enum RoundClass {
  /** Evidence against loss. */
  CLEAN,
  LOSS,
  /** The database did something that may hide a loss. It rules out a yes. */
  UNRESOLVED,
  /** A failure of the harness left writes unverified. It counts as a loss in the bound. */
  UNCOVERED,
  /** The round verified all its writes but tested too little, and so leaves the sample. */
  EXCLUDED
}
