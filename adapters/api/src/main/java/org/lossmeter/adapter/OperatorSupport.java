package org.lossmeter.adapter;

import java.io.IOException;
import java.util.Set;
import org.lossmeter.settings.Action;

/** Implemented by a {@link DatabaseAdapter} that can run an operator's commands as fault steps. */
public interface OperatorSupport {
  /** Returns the actions that {@link #createNodeOperator} can apply. Other steps are refused. */
  Set<Action> listServerCommands();

  NodeOperator createNodeOperator(AdapterContext context) throws IOException;
}
