package org.lossmeter.settings.action;

import java.io.IOException;
import java.time.Duration;
import org.lossmeter.settings.Direction;
import org.lossmeter.settings.Signal;

/** An agent's operations on those targets and links of one step that are on its machine. */
public interface FaultHost {
  void sendSignal(Signal signal, boolean autoRestart) throws IOException;

  /** Kills the targets and discards their unsynced bytes. */
  void cutPower(ProcessActions.PowerCut cut) throws IOException;

  void restartTargets() throws IOException;

  void takeSnapshots() throws IOException;

  void wipeDisks(DiskActions.Wipe wipe) throws IOException;

  void impairDisks(DiskActions.Impairment impairment) throws IOException;

  void stallLinks(Direction direction) throws IOException;

  void resetLinks(Direction direction) throws IOException;

  void delayLinks(Direction direction, Duration delay) throws IOException;

  void limitLinks(Direction direction, int bytesPerSecond) throws IOException;

  void dropPackets(Direction direction, double share) throws IOException;

  void promoteTargets() throws IOException;

  /** Makes the targets replicate from the step's peer. */
  void repointTargets() throws IOException;

  void purgeRelayLogs() throws IOException;

  void changeSetting(String name, String value) throws IOException;
}
