package org.lossmeter.agent.fault;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.NodeOperator;
import org.lossmeter.adapter.NodeProcess;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.OperatorSupport;
import org.lossmeter.agent.process.Incarnation;
import org.lossmeter.agent.process.ManagedProcess;
import org.lossmeter.agent.process.RestoredProcess;
import org.lossmeter.common.EventKinds;
import org.lossmeter.control.BoundStep;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.slf4j.LoggerFactory;

/** Applies the steps in which an operator sends a command to a running server. */
public record ServerCommands(DatabaseAdapter adapter, AdapterContext context) {
  interface Command {
    Effect runOn(NodeOperator operator, ManagedProcess target) throws IOException;
  }

  /** Validation has refused every command for an adapter without {@link OperatorSupport}. */
  private NodeOperator createOperator() throws IOException {
    return ((OperatorSupport) adapter).createNodeOperator(context);
  }

  Effect runCommand(Command command, ManagedProcess target) throws IOException {
    try (NodeOperator operator = createOperator()) {
      return command.runOn(operator, target);
    }
  }

  /**
   * The old primary is not told. Under the built-in manager, the target needs a term of its own. It
   * may have been fenced in a term that the controller has not seen yet.
   */
  Effect promoteNode(NodeOperator operator, String node, BoundStep step) throws IOException {
    try (ClusterObserver observer = adapter.createClusterObserver(context)) {
      NodeStatus before = observer.getStatus(node);
      if (before.primary()) {
        throw new IOException(node + " is already a primary");
      }
      FailoverSettings failover = context.plan().settings().failover();
      if (failover.hasBuiltinManager()) {
        long term =
            step.withHighestTerm(Math.max(step.highestTerm(), before.term()))
                .computePromotionTerm(node);
        observer.getAdmin().fence(node, term);
        observer.getAdmin().promote(node, term, listOtherNodes(node), failover.applyBacklog());
      } else {
        operator.promoteNode(node);
      }
      return Effect.countIf(observer.getStatus(node).primary(), node);
    }
  }

  /** The restore after the round reverts it, because no failover tool knows of the new source. */
  Effect repointNode(NodeOperator operator, ManagedProcess target, String source)
      throws IOException {
    String node = target.getName();
    boolean repointed = operator.repointNode(node, source);
    return new Effect() {
      @Override
      public List<StepEffect> countAffected() {
        return countIf(repointed, node);
      }

      @Override
      public void revertEffect() {
        if (!new RestoredProcess(target).isRunning()) {
          return;
        }
        for (String other : listOtherNodes(node)) {
          try (ClusterObserver observer = adapter.createClusterObserver(context);
              NodeOperator reverter = createOperator()) {
            if (observer.getStatus(other).primary()) {
              reverter.repointNode(node, other);
            }
          } catch (IOException e) {
            // A node may be down. The restore fails unless every replica follows the primary.
            LoggerFactory.getLogger(ServerCommands.class)
                .debug("Cannot repoint {} to {}", node, other, e);
          }
        }
      }
    };
  }

  static Effect purgeRelayLog(NodeOperator operator, ManagedProcess target) throws IOException {
    long discardedCount = operator.purgeRelayLog(target.getName());
    if (discardedCount > 0) {
      target.recordEvent(
          EventKinds.BACKLOG_DISCARDED, Map.of("records", Long.toString(discardedCount)));
    }
    return () -> List.of(StepEffect.ofProcess(target.getName(), discardedCount));
  }

  Effect changeSetting(NodeOperator operator, ManagedProcess target, String name, String value)
      throws IOException {
    // The step arrives over the network.
    Optional<String> problem = adapter.findSettingProblem(name, value);
    if (problem.isPresent()) {
      throw new IOException(name + " " + problem.get());
    }
    String node = target.getName();
    Optional<Incarnation> changedIncarnation = target.findRunning();
    String original = operator.querySetting(node, name);
    operator.storeSetting(node, name, value);
    boolean changed = hasChanged(operator, node, name, original);
    return new Effect() {
      private volatile boolean revertFailed;

      @Override
      public List<StepEffect> countAffected() {
        return countIf(changed && !revertFailed, node);
      }

      @Override
      public void revertEffect() throws IOException {
        if (!target.findRunning().equals(changedIncarnation)) {
          return;
        }
        NodeProcess process = new RestoredProcess(target);
        try (NodeOperator reverter = createOperator()) {
          if (process.isRunning()) {
            reverter.storeSetting(node, name, original);
          }
        } catch (IOException e) {
          if (process.isRunning()) {
            // A restart ends the change, which must not last into a later round.
            revertFailed = true;
            process.killProcess();
            throw e;
          }
        }
      }
    };
  }

  /** A failed query is no evidence, and must not prevent the revert. */
  private static boolean hasChanged(
      NodeOperator operator, String node, String name, String original) {
    try {
      return !operator.querySetting(node, name).equals(original);
    } catch (IOException unreachable) {
      return false;
    }
  }

  private List<String> listOtherNodes(String node) {
    return context.plan().getProcesses(Role.DATABASE).stream()
        .map(ProcessPlan::name)
        .filter(name -> !name.equals(node))
        .toList();
  }

  private static List<StepEffect> countIf(boolean affected, String node) {
    return List.of(StepEffect.ofProcess(node, affected ? 1 : 0));
  }
}
