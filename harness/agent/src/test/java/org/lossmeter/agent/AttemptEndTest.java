package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.Phase;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;

/** How an attempt ends on an agent that restarts, or whose coordinator changes. */
class AttemptEndTest extends AgentFixture {
  private static final Invalidity ERROR = new Invalidity(Reason.HARNESS_FAILED, "crash loop");

  @BeforeEach
  void startAppender() throws IOException {
    startAgent();
    startAttempt(APPENDER);
  }

  @Test
  void abortedAttemptKeepsItsReasonAndIsNotResumed() throws IOException {
    publishPhase(Phase.ABORTED, ERROR);

    restartAgent();

    AttemptStatus status = api.getAttempt(ATTEMPT_ID).join();
    assertThat(status.active()).isFalse();
    assertThat(status.progress().abort()).isEqualTo(ERROR);
  }

  @Test
  void fencedCoordinatorCannotAbort() {
    api.claim(GENERATION + 1).join();

    assertThatThrownBy(api.abortAttempt(GENERATION, ATTEMPT_ID, ERROR)::join)
        .hasMessageContaining("is fenced");
    assertThat(api.getAttempt(ATTEMPT_ID).join().progress()).isNull();
  }

  /** Waits for the contact timeout of 60 s. */
  @Tag("extended")
  @Test
  void pollsDoNotKeepAResumedAttemptWhoseControllerReachesNoLedger() throws IOException {
    restartAgent();
    publishPhase(Phase.SETUP, null);
    assertThat(api.getAttempt(ATTEMPT_ID).join().active()).isTrue();

    await().atMost(Duration.ofMinutes(3)).until(() -> !api.getAttempt(ATTEMPT_ID).join().active());
  }

  private void publishPhase(Phase phase, Invalidity abort) {
    api.publishProgress(
            ATTEMPT_ID, new AttemptProgress(phase, 0, 0, 0, 0, "", null, abort, null, 0, false))
        .join();
  }
}
