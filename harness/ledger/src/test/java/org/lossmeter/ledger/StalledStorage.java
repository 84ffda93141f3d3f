package org.lossmeter.ledger;

import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.storage.Storage;
import org.lossmeter.storage.StorageFile;

/** Provides a storage whose syncs can be made to block. */
final class StalledStorage {
  /** Completes when the first sync blocks. */
  final CompletableFuture<Void> stalledSync = new CompletableFuture<>();

  private final Storage delegate;
  private volatile CompletableFuture<Void> resumption = CompletableFuture.allOf();

  StalledStorage(Storage delegate) {
    this.delegate = delegate;
  }

  Storage getStorage() {
    return (Storage)
        Proxy.newProxyInstance(
            Storage.class.getClassLoader(),
            new Class<?>[] {Storage.class},
            (proxy, method, arguments) -> {
              Object result = method.invoke(delegate, arguments);
              return result instanceof StorageFile file ? wrapFile(file) : result;
            });
  }

  void stallSyncs() {
    resumption = new CompletableFuture<>();
  }

  void resumeSyncs() {
    resumption.complete(null);
  }

  private StorageFile wrapFile(StorageFile file) {
    return (StorageFile)
        Proxy.newProxyInstance(
            StorageFile.class.getClassLoader(),
            new Class<?>[] {StorageFile.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("sync") && !resumption.isDone()) {
                stalledSync.complete(null);
                resumption.join();
              }
              return method.invoke(file, arguments);
            });
  }
}
