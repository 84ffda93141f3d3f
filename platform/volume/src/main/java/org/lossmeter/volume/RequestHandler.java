package org.lossmeter.volume;

import com.sun.jna.Platform;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.lossmeter.process.Libc;
import org.lossmeter.storage.StorageControl;
import org.lossmeter.volume.Errno.OperationRefusedException;

/**
 * Answers the requests of one mount, in version 7.31 of the FUSE protocol. Offsets and field orders
 * are those of linux/fuse.h. Not thread-safe.
 */
final class RequestHandler {
  private static final int LOOKUP = 1;
  private static final int FORGET = 2;
  private static final int GETATTR = 3;
  private static final int SETATTR = 4;
  private static final int READLINK = 5;
  private static final int SYMLINK = 6;
  private static final int MKNOD = 8;
  private static final int MKDIR = 9;
  private static final int UNLINK = 10;
  private static final int RMDIR = 11;
  private static final int RENAME = 12;
  private static final int LINK = 13;
  private static final int READ = 15;
  private static final int WRITE = 16;
  private static final int STATFS = 17;
  private static final int FSYNC = 20;
  private static final int INIT = 26;
  private static final int OPENDIR = 27;
  private static final int READDIR = 28;
  private static final int RELEASEDIR = 29;
  private static final int FSYNCDIR = 30;
  private static final int INTERRUPT = 36;
  private static final int BATCH_FORGET = 42;
  private static final int FALLOCATE = 43;

  /**
   * ASYNC_READ, BIG_WRITES, PARALLEL_DIROPS and MAX_PAGES. Without ASYNC_DIO, an FSYNC follows each
   * write with O_DSYNC.
   */
  private static final int FEATURES = 1 | 1 << 5 | 1 << 18 | 1 << 22;

  private static final int WRITEBACK_CACHE = 1 << 16;

  /** That of ext4 at 100 Hz. In write-back mode, an fsync sends a changed time as a SETATTR. */
  private static final int TIME_GRANULARITY_NANOS = 10_000_000;

  private static final int FATTR_MODE = 1;
  private static final int FATTR_UID = 1 << 1;
  private static final int FATTR_GID = 1 << 2;
  private static final int FATTR_SIZE = 1 << 3;
  private static final int FATTR_MTIME = 1 << 5;
  private static final int O_DSYNC = 010000;
  private static final int O_DIRECT = Platform.isARM() ? 0200000 : 040000;
  private static final int BLOCK_BYTES = 4096;

  /** Only this mount changes the files, so the kernel's cache stays valid. */
  private static final long CACHE_SECONDS = 86_400;

  private final FuseMount mount;
  private final FileContents contents;
  private final WriteCache cache;
  private final SyncQueue syncs;
  private final StorageControl faults;
  private final Pattern exemptFilePattern;
  private final FileTree tree;
  private final RenameQueue renames;
  private final int features;
  private final Map<Long, List<Map.Entry<String, Inode>>> listingsByHandle = new HashMap<>();
  private long lastHandle;

  RequestHandler(
      FuseMount mount,
      FileContents contents,
      WriteCache cache,
      SyncQueue syncs,
      StorageControl faults,
      Volume.WriteMode writeMode,
      Pattern exemptFilePattern)
      throws IOException {
    this.mount = mount;
    this.contents = contents;
    this.cache = cache;
    this.syncs = syncs;
    this.faults = faults;
    this.exemptFilePattern = exemptFilePattern;
    this.features = FEATURES | (writeMode == Volume.WriteMode.WRITE_BACK ? WRITEBACK_CACHE : 0);
    this.tree = new FileTree(contents, cache);
    this.renames = new RenameQueue(mount, tree);
  }

  FileTree getTree() {
    return tree;
  }

  RenameQueue getRenames() {
    return renames;
  }

  void handleRequest(FuseRequest request) throws IOException {
    ByteBuffer body = request.body();
    switch (request.opcode()) {
      case FORGET -> tree.forgetInode(request.inodeId(), body.getLong(0));
      case BATCH_FORGET -> {
        for (int index = 0; index < body.getInt(0); index++) {
          tree.forgetInode(body.getLong(8 + 16 * index), body.getLong(16 + 16 * index));
        }
      }
      case INTERRUPT -> {} // A signal does not interrupt a disk operation.
      case FSYNC, FSYNCDIR -> syncs.startSync(request, getInode(request));
      case RENAME -> renameLink(request);
      default -> {
        try {
          putReply(request, mount.startReply());
          mount.sendReply(request.id());
        } catch (OperationRefusedException e) {
          mount.sendStatus(request.id(), e.errorNumber);
        }
      }
    }
  }

  private void putReply(FuseRequest request, ByteBuffer reply)
      throws IOException, OperationRefusedException {
    ByteBuffer body = request.body();
    switch (request.opcode()) {
      case INIT -> putFeatures(body, reply);
      case LOOKUP -> putEntry(reply, tree.getChild(readLink(request, 0)));
      case GETATTR -> putAttributes(reply.putLong(CACHE_SECONDS).putLong(0), getInode(request));
      case SETATTR -> {
        setAttributes(getInode(request), body);
        putAttributes(reply.putLong(CACHE_SECONDS).putLong(0), getInode(request));
      }
      case READ ->
          contents.readBytes(
              getInode(request), body.getLong(8), reply.limit(reply.position() + body.getInt(16)));
      case WRITE -> reply.putInt(writeBytes(request)).putInt(0);
      case FALLOCATE -> allocateRange(request);
      case MKNOD ->
          putEntry(reply, createInode(request, readLink(request, 16), body.getInt(0), ""));
      case MKDIR ->
          putEntry(
              reply,
              createInode(request, readLink(request, 8), body.getInt(0) | Inode.DIRECTORY, ""));
      case SYMLINK ->
          putEntry(
              reply,
              createInode(
                  request,
                  readLink(request, 0),
                  Inode.SYMBOLIC_LINK | 0777,
                  request.readNextName()));
      case READLINK -> reply.put(FileTree.readLinkTarget(getInode(request).resolvePath()));
      case LINK -> {
        Inode inode = tree.getInode(body.getLong(0));
        tree.addHardLink(readLink(request, 8), inode);
        putEntry(reply, inode);
      }
      case UNLINK, RMDIR -> tree.removeLink(readLink(request, 0));
      case OPENDIR -> reply.putLong(++lastHandle).putLong(0);
      case READDIR -> putDirectoryEntries(request, reply);
      case RELEASEDIR -> listingsByHandle.remove(body.getLong(0));
      case STATFS -> putCapacity(reply);
      // After ENOSYS for OPEN, CREATE or FLUSH, the kernel omits that request.
      default -> throw new OperationRefusedException(Errno.ENOSYS);
    }
  }

  private void renameLink(FuseRequest request) throws IOException {
    Inode.Link source = readLink(request, 8);
    Inode.Link target =
        new Inode.Link(tree.getInode(request.body().getLong(0)), request.readNextName());
    if ((features & WRITEBACK_CACHE) != 0
        && target.directory().children.containsKey(target.name())) {
      renames.startRename(request.id(), source, target);
    } else {
      renames.applyRename(request.id(), source, target);
    }
  }

  private int writeBytes(FuseRequest request) throws IOException, OperationRefusedException {
    Inode file = getInode(request);
    long offset = request.body().getLong(8);
    int length = request.body().getInt(16);
    if (offset + length > file.size) {
      requireSpace(request);
    }
    int openFlags = request.body().getInt(32);
    file.writesSynchronously = (openFlags & O_DSYNC) != 0;
    cache.writeBytes(file, offset, request.body().slice(40, length), (openFlags & O_DIRECT) != 0);
    return length;
  }

  private void allocateRange(FuseRequest request) throws IOException, OperationRefusedException {
    Inode file = getInode(request);
    if (request.body().getInt(24) != 0) {
      throw new OperationRefusedException(Errno.EOPNOTSUPP);
    }
    long endOffset = request.body().getLong(8) + request.body().getLong(16);
    if (endOffset > file.size) {
      requireSpace(request);
      cache.setSize(file, endOffset);
    }
  }

  private Inode createInode(FuseRequest request, Inode.Link link, int mode, String linkTarget)
      throws IOException, OperationRefusedException {
    if ((mode & Inode.TYPE_MASK) == Inode.DIRECTORY) {
      requireSpace(request);
    }
    return tree.createInode(link, mode, request.userId(), request.groupId(), linkTarget);
  }

  private void requireSpace(FuseRequest request) throws OperationRefusedException {
    if (faults.isFull()
        && !new Caller(request.threadId()).isAgent()
        && !isExempt(getInode(request))) {
      faults.recordRefusal();
      throw new OperationRefusedException(Errno.ENOSPC);
    }
  }

  private boolean isExempt(Inode inode) {
    return inode.links.stream().anyMatch(link -> exemptFilePattern.matcher(link.name()).matches());
  }

  private void setAttributes(Inode inode, ByteBuffer body) throws IOException {
    int fields = body.getInt(0);
    if ((fields & FATTR_MODE) != 0) {
      inode.mode = (inode.mode & Inode.TYPE_MASK) | (body.getInt(68) & ~Inode.TYPE_MASK);
    }
    if ((fields & FATTR_UID) != 0) {
      inode.userId = body.getInt(76);
    }
    if ((fields & FATTR_GID) != 0) {
      inode.groupId = body.getInt(80);
    }
    if ((fields & (FATTR_MODE | FATTR_UID | FATTR_GID)) != 0) {
      tree.storeOwnerAndMode(inode);
    }
    if ((fields & FATTR_SIZE) != 0) {
      cache.setSize(inode, body.getLong(16));
    }
    if ((fields & FATTR_MTIME) != 0) {
      inode.modifiedMillis = body.getLong(40) * 1000 + body.getInt(60) / 1_000_000;
      tree.storeModifiedTime(inode);
    }
  }

  /** A read from offset 0 takes a new listing, whose indexes are the offsets of later reads. */
  private void putDirectoryEntries(FuseRequest request, ByteBuffer reply) {
    long handle = request.body().getLong(0);
    long offset = request.body().getLong(8);
    if (offset == 0 || !listingsByHandle.containsKey(handle)) {
      listingsByHandle.put(handle, listEntries(getInode(request)));
    }
    List<Map.Entry<String, Inode>> listing = Objects.requireNonNull(listingsByHandle.get(handle));
    reply.limit(reply.position() + request.body().getInt(16));
    for (long index = offset; index < listing.size(); index++) {
      Inode child = listing.get((int) index).getValue();
      byte[] name = listing.get((int) index).getKey().getBytes(StandardCharsets.UTF_8);
      byte[] padding = new byte[-name.length & 7];
      if (reply.remaining() < 24 + name.length + padding.length) {
        return;
      }
      reply.putLong(child.id).putLong(index + 1).putInt(name.length).putInt(child.mode >> 12);
      reply.put(name).put(padding);
    }
  }

  private static List<Map.Entry<String, Inode>> listEntries(Inode directory) {
    Inode parent = directory.links.isEmpty() ? directory : directory.links.get(0).directory();
    List<Map.Entry<String, Inode>> entries =
        new ArrayList<>(List.of(Map.entry(".", directory), Map.entry("..", parent)));
    directory.children.forEach((name, child) -> entries.add(Map.entry(name, child)));
    return entries;
  }

  private void putCapacity(ByteBuffer reply) {
    File backingDirectory = new File(".");
    long freeBlockCount = faults.isFull() ? 0 : backingDirectory.getUsableSpace() / BLOCK_BYTES;
    long blockCount = backingDirectory.getTotalSpace() / BLOCK_BYTES;
    reply.putLong(blockCount).putLong(freeBlockCount).putLong(freeBlockCount);
    reply.putLong(blockCount).putLong(blockCount - 1);
    reply.putInt(BLOCK_BYTES).putInt(FileTree.MAX_NAME_BYTES).putInt(BLOCK_BYTES).put(new byte[28]);
  }

  private void putFeatures(ByteBuffer body, ByteBuffer reply) {
    int maxReadahead = body.getInt(8);
    short maxBackgroundCount = 64;
    short congestionThreshold = 48;
    reply.putInt(7).putInt(31).putInt(maxReadahead).putInt(features & body.getInt(12));
    reply.putShort(maxBackgroundCount).putShort(congestionThreshold);
    reply.putInt(FuseMount.MAX_TRANSFER_BYTES).putInt(TIME_GRANULARITY_NANOS);
    reply.putShort((short) (FuseMount.MAX_TRANSFER_BYTES / Libc.getpagesize())).put(new byte[34]);
  }

  private static void putEntry(ByteBuffer reply, Inode inode) {
    inode.lookupCount++;
    reply.putLong(inode.id).putLong(0).putLong(CACHE_SECONDS).putLong(CACHE_SECONDS).putLong(0);
    putAttributes(reply, inode);
  }

  private static void putAttributes(ByteBuffer reply, Inode inode) {
    long seconds = Math.floorDiv(inode.modifiedMillis, 1000);
    int nanos = Math.floorMod(inode.modifiedMillis, 1000) * 1_000_000;
    int linkCount = inode.id == FileTree.ROOT_ID ? 1 : inode.links.size();
    reply.putLong(inode.id).putLong(inode.size).putLong((inode.size + 511) / 512);
    reply.putLong(seconds).putLong(seconds).putLong(seconds);
    reply.putInt(nanos).putInt(nanos).putInt(nanos);
    reply.putInt(inode.mode).putInt(linkCount).putInt(inode.userId).putInt(inode.groupId);
    reply.putInt(0).putInt(BLOCK_BYTES).putInt(0);
  }

  private Inode getInode(FuseRequest request) {
    return tree.getInode(request.inodeId());
  }

  private Inode.Link readLink(FuseRequest request, int nameOffset) {
    return new Inode.Link(getInode(request), request.readName(nameOffset));
  }
}
