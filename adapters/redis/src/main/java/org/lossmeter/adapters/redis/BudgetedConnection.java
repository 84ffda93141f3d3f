package org.lossmeter.adapters.redis;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.WriteConnection;

/** A load connection that accepts no write while {@code budget} is exhausted. */
record BudgetedConnection(WriteConnection connection, MemoryBudget budget)
    implements WriteConnection {
  @Override
  public boolean isWritable() {
    return !budget.isExhausted() && connection.isWritable();
  }

  @Override
  public boolean isThrottled() {
    return budget.isExhausted();
  }

  @Override
  public void send(byte[] key, int keyLength, byte[] value, int valueLength) {
    budget.recordWrite(valueLength);
    connection.send(key, keyLength, value, valueLength);
  }

  @Override
  public void flush() {
    connection.flush();
  }

  @Override
  public long getQueuedWriteCount() {
    return connection.getQueuedWriteCount();
  }

  @Override
  public boolean isStalled() {
    return connection.isStalled();
  }

  @Override
  public Optional<String> findAnsweringNode() {
    return connection.findAnsweringNode();
  }

  @Override
  public String getProcessIdentity() {
    return connection.getProcessIdentity();
  }

  @Override
  public String getOriginTerm() {
    return connection.getOriginTerm();
  }

  @Override
  public CompletableFuture<String> queryOriginTerm() {
    return connection.queryOriginTerm();
  }

  @Override
  public void close() {
    connection.close();
  }
}
