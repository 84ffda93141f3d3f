package org.lossmeter.process;

/** The role-specific start-up of a process that an agent supervises. */
@FunctionalInterface
public interface RoleMain {
  /** Starts the role's threads and returns once it is listening. */
  void start(ProcessContext context) throws Exception;
}
