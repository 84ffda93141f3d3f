package org.lossmeter.adapters.testkit;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.recording.Outcome;

/** Records each outcome's name, each new node, and "closed", in order. */
public final class RecordingListener implements WriteListener {
  private final List<String> calls = new CopyOnWriteArrayList<>();

  public List<String> getCalls() {
    return calls;
  }

  @Override
  public void onReply(Outcome outcome) {
    calls.add(outcome.name());
  }

  @Override
  public void onNodeChange(String node) {
    calls.add(node);
  }

  @Override
  public void onClosed() {
    calls.add("closed");
  }
}
