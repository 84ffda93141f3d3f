package org.lossmeter.process;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import java.util.Map;
import org.slf4j.LoggerFactory;

/** Shortens a process's start-up by initializing Netty while the configuration is parsed. */
public final class NettyPreloader {
  /** Skips the scan of network interfaces, the Flight Recorder classes and leak sampling. */
  private static final Map<String, String> DEFAULT_PROPERTIES =
      Map.of(
          "io.netty.machineId", "02:00:00:00:00:01",
          "io.netty.jfr.enabled", "false",
          "io.netty.leakDetection.level", "disabled");

  private NettyPreloader() {}

  /** Must be called before the first use of Netty. */
  public static void startPreloading() {
    DEFAULT_PROPERTIES.forEach(System.getProperties()::putIfAbsent);
    // Two threads that initialize SLF4J at once get substitute loggers and a warning.
    LoggerFactory.getILoggerFactory();
    new Thread(NettyPreloader::initializeNetty, "preload").start();
  }

  private static void initializeNetty() {
    if (Epoll.isAvailable()) {
      ByteBufAllocator.DEFAULT.ioBuffer().release();
    }
  }
}
