package org.lossmeter.simulation.database;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapters.builtin.NodeReports;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.replication.DatabaseNode;
import org.lossmeter.database.replication.Messages;
import org.lossmeter.database.replication.NodeEnvironment;
import org.lossmeter.database.replication.NodeOptions;
import org.lossmeter.database.replication.NodeReport;
import org.lossmeter.database.replication.WriteSession;
import org.lossmeter.database.runtime.Link;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;
import org.lossmeter.storage.MemoryStorage;
import org.lossmeter.storage.MultipartFile;

/** A machine that runs the production {@link DatabaseNode}. */
public final class SimulatedNode extends SimulatedServer {
  private final SimulatedCluster<SimulatedNode> cluster;
  private final Simulator simulator;
  private final MemoryStorage configuration = new MemoryStorage();
  private MemoryStorage disk = new MemoryStorage();
  private FaultyStorage storage;
  private DatabaseNode database;
  private int incarnation;
  private long logRetentionBytes = Long.MAX_VALUE;
  private int receivedSegmentCount;
  private int partBytes = MultipartFile.DEFAULT_PART_BYTES;

  public SimulatedNode(SimulatedCluster<SimulatedNode> cluster, String name) {
    super(cluster.getSimulator(), name);
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
  }

  /** Takes effect at the next start. */
  void setPartBytes(int partBytes) {
    this.partBytes = partBytes;
  }

  /** Takes effect at the next start. */
  void setLogRetentionBytes(long logRetentionBytes) {
    this.logRetentionBytes = logRetentionBytes;
  }

  /** Counts the segments of state transfers, in all processes of this node. */
  void recordMessage(Messages.Message message) {
    receivedSegmentCount += message instanceof Messages.Segment ? 1 : 0;
  }

  int getReceivedSegmentCount() {
    return receivedSegmentCount;
  }

  FaultyStorage getStorage() {
    return storage;
  }

  /** Returns the running node, or null while the process is down. */
  public DatabaseNode getDatabase() {
    return database;
  }

  /** Kills a running process and schedules its restart. */
  void crashAndRestart(boolean powerCut) {
    if (getScheduler().getProcess().isAlive()) {
      killProcess(powerCut);
      simulator.scheduleTask(cluster.drawFaultNanos(), this::startProcess);
    }
  }

  @Override
  public boolean isRunning() {
    return database != null;
  }

  @Override
  public Object getRoleIdentity() {
    return database == null ? null : database.getPrimaryRole();
  }

  @Override
  public NodeStatus getStatus() {
    return NodeReports.convertToStatus(database.createReport());
  }

  @Override
  public boolean isReplicating(String primary) {
    NodeReport report = database.createReport();
    return getName().equals(primary)
        ? report.primary()
            && report.effectiveMode() == cluster.getOptions().settings().replication().mode()
        : report.caughtUp() && report.connectedPeers().contains(primary);
  }

  @Override
  public boolean isAwaitingReplica() {
    return isPrimary() && database.getPrimaryRole().isAwaitingReplica();
  }

  @Override
  public boolean isLogApplied() {
    return database.createReport().logApplied();
  }

  @Override
  public boolean isBacklogApplied() {
    return database.createReport().backlogApplied();
  }

  @Override
  public void fence(long term) throws IOException {
    database.fence(term);
  }

  @Override
  public void promote(long term, List<String> replicas, boolean applyBacklog) throws IOException {
    database.promote(term, replicas, applyBacklog);
  }

  @Override
  public void repoint(long term, String primary) throws IOException {
    database.repoint(term, primary);
  }

  @Override
  public void addReplica(long term, String replica) throws IOException {
    database.addReplica(term, replica);
  }

  @Override
  public void setApplyStalled(boolean stalled) throws IOException {
    database.setApplyStalled(stalled);
  }

  @Override
  public void submitWrite(int writeId, WriteSession session) throws IOException {
    WriteIds.submitWrite(database.getPrimaryRole(), writeId, session);
  }

  @Override
  public Set<Integer> readStateIds() {
    try {
      return WriteIds.readStateIds(database);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public List<Integer> readLogIds() {
    try {
      return WriteIds.readLog(database);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  Runnable copyDisk() {
    MemoryStorage snapshot = disk.copy();
    return () -> disk = snapshot.copy();
  }

  @Override
  public void wipeDisk() {
    disk = new MemoryStorage();
  }

  /** Inverts a random byte of the stopped node's log or state. */
  void corruptDisk() {
    List<String> names =
        disk.listFiles().stream()
            .filter(
                name ->
                    name.startsWith(WriteAheadLog.FILE_NAME)
                        || name.startsWith(StateStore.FILE_NAME))
            .filter(name -> disk.readFile(name).length > 0)
            .toList();
    if (!names.isEmpty()) {
      String name = simulator.getRandom(getName()).drawElement(names);
      byte[] content = disk.readFile(name);
      content[simulator.getRandom(getName()).nextInt(content.length)] ^= (byte) 0xff;
      disk.replaceFile(name, content);
    }
  }

  @Override
  public void clearRole() {
    try {
      DatabaseNode.clearRole(configuration);
      DatabaseNode.clearRole(disk);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  NodeScheduler createScheduler() {
    storage = new FaultyStorage(disk, cluster.getOptions().bug());
    return new NodeScheduler(
        new SimulatedProcess(simulator),
        getDiskQueue(),
        storage::getSyncCount,
        () -> crashAndRestart(true));
  }

  @Override
  void openDatabase() throws IOException {
    TrialSettings settings = cluster.getOptions().settings();
    NodeOptions options =
        new NodeOptions(
            getName(),
            ++incarnation,
            settings.replication(),
            settings.database().groupCommitInterval(),
            settings.failover().restartAsPrimary(),
            cluster.getOptions().memtableBytes(),
            partBytes,
            logRetentionBytes);
    Link.Connector connector =
        (peer, listener) -> SimulatedLink.connect(cluster, this, cluster.getNode(peer), listener);
    database =
        DatabaseNode.open(
            options,
            new NodeEnvironment(
                storage, configuration, getScheduler(), connector, (kind, details) -> {}));
  }

  @Override
  void handleKill(boolean powerCut) {
    database = null;
    if (powerCut) {
      disk.crash(simulator.getRandom(getName()));
    }
  }
}
