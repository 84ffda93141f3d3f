package org.lossmeter.simulation.trial;

import java.lang.reflect.Method;
import java.util.EnumSet;
import java.util.List;

/** The stages of an attempt. Each begins with a request of the controller. */
enum Stage {
  SETUP("recoverDecisions"),
  LOAD_START("startLoad"),
  MARKER("markBefore"),
  FAULT_START("recordFaultStart"),
  STEP("applyFault"),
  SETTLE("listFaultEffects"),
  CHECKPOINT("takeCheckpoint"),
  READ("readNewRows"),
  ROW_STORAGE("storeRows"),
  /**
   * The ledger has just decided a read, and no agent has its open or closed segment yet. It begins
   * with the next request of any kind.
   */
  SEGMENT(""),
  RESTORE("restoreNode"),
  LOAD_END("stopLoad"),
  SEAL("sealStreams"),
  FINAL_READ("readRows"),
  STAGING("stageRecording"),
  COMMIT("commitRecording");

  /** The stages that random scenarios draw. */
  static final List<Stage> DRAWN_STAGES = List.copyOf(EnumSet.complementOf(EnumSet.of(SEGMENT)));

  private final String requestName;

  Stage(String requestName) {
    this.requestName = requestName;
  }

  boolean beginsWith(Method request) {
    return request.getName().equals(requestName);
  }

  boolean isPartOfRound() {
    return compareTo(MARKER) >= 0 && compareTo(RESTORE) <= 0;
  }
}
