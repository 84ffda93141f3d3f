package org.lossmeter.volume;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.process.Libc;
import org.lossmeter.volume.DirectoryJournal.Change;
import org.lossmeter.volume.Errno.OperationRefusedException;

/**
 * The names of a volume, mirrored in the working directory. A {@link DirectoryJournal} holds their
 * changes until they are durable. The kernel has already checked permissions and file types. Not
 * thread-safe.
 */
final class FileTree {
  static final long ROOT_ID = 1;
  static final int MAX_NAME_BYTES = 255;

  /** Unlike the mount, the backing directory may allow set-user-ID programs. */
  private static final int STORED_MODE_MASK = 01777;

  /** An unprivileged user's namespace maps only that user and its primary group. */
  private static final boolean STORES_OWNERS = Libc.geteuid() == 0;

  private final FileContents contents;
  private final WriteCache cache;
  private final Map<Long, Inode> inodes = new HashMap<>();
  private final DirectoryJournal journal;
  private long lastId;

  FileTree(FileContents contents, WriteCache cache) throws IOException {
    this.contents = contents;
    this.cache = cache;
    this.journal = new DirectoryJournal(cache);
    loadInode(Path.of("."), new HashMap<>());
  }

  private Inode loadInode(Path path, Map<Object, Inode> inodesByKey) throws IOException {
    Map<String, Object> attributes =
        Files.readAttributes(
            path, "unix:fileKey,mode,uid,gid,size,lastModifiedTime", LinkOption.NOFOLLOW_LINKS);
    Inode known = inodesByKey.get(attributes.get("fileKey"));
    if (known != null) {
      return known;
    }
    Inode inode =
        addInode(
            (int) Objects.requireNonNull(attributes.get("mode")),
            STORES_OWNERS ? (int) Objects.requireNonNull(attributes.get("uid")) : Libc.geteuid(),
            STORES_OWNERS ? (int) Objects.requireNonNull(attributes.get("gid")) : Libc.getegid());
    inode.size = (long) Objects.requireNonNull(attributes.get("size"));
    inode.modifiedMillis =
        ((FileTime) Objects.requireNonNull(attributes.get("lastModifiedTime"))).toMillis();
    inodesByKey.put(attributes.get("fileKey"), inode);
    if (inode.hasType(Inode.DIRECTORY)) {
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
        for (Path entry : entries) {
          attachLink(
              new Inode.Link(inode, entry.getFileName().toString()), loadInode(entry, inodesByKey));
        }
      }
    }
    return inode;
  }

  Inode getInode(long id) {
    return Objects.requireNonNull(inodes.get(id), () -> "no inode has the ID " + id);
  }

  Inode getChild(Inode.Link link) throws OperationRefusedException {
    Inode child = link.directory().children.get(link.name());
    if (child == null) {
      throw new OperationRefusedException(isTooLong(link) ? Errno.ENAMETOOLONG : Errno.ENOENT);
    }
    return child;
  }

  /** {@code linkTarget} applies only to a symbolic link. */
  Inode createInode(Inode.Link link, int mode, int userId, int groupId, String linkTarget)
      throws IOException, OperationRefusedException {
    requireFreeName(link);
    Inode inode = addInode(mode, userId, groupId);
    if (inode.hasType(Inode.DIRECTORY)) {
      Files.createDirectory(link.resolvePath());
    } else if (inode.hasType(Inode.REGULAR_FILE)) {
      Files.createFile(link.resolvePath());
    } else if (inode.hasType(Inode.SYMBOLIC_LINK)) {
      Path path = Files.createSymbolicLink(link.resolvePath(), Path.of(linkTarget));
      inode.size = readLinkTarget(path).length;
    }
    attachLink(link, inode);
    storeOwnerAndMode(inode);
    journal.addChange(new Change(inode, null, link, null));
    return inode;
  }

  static byte[] readLinkTarget(Path path) throws IOException {
    return Files.readSymbolicLink(path).toString().getBytes(StandardCharsets.UTF_8);
  }

  void addHardLink(Inode.Link link, Inode inode) throws IOException, OperationRefusedException {
    requireFreeName(link);
    if (inode.hasBackingFile()) {
      Files.createLink(link.resolvePath(), inode.resolvePath());
    }
    attachLink(link, inode);
    journal.addChange(new Change(inode, null, link, null));
  }

  /**
   * A file without a name keeps its content until the removal is durable, and the kernel has
   * released it.
   */
  void removeLink(Inode.Link link) throws IOException, OperationRefusedException {
    Inode inode = prepareRemoval(link);
    Files.deleteIfExists(link.resolvePath());
    detachLink(link, inode);
    journal.addChange(new Change(inode, link, null, null));
  }

  /** As on ext4, a file that replaces another one keeps its content, so the name is never empty. */
  void moveLink(Inode.Link source, Inode.Link target)
      throws IOException, OperationRefusedException {
    Inode inode = getChild(source);
    boolean replaces = target.directory().children.containsKey(target.name());
    Inode replaced = replaces ? prepareRemoval(target) : null;
    if (replaced != null) {
      detachLink(target, replaced);
      cache.markDurable(inode, cache.getLastSequence());
    }
    renameInode(inode, source, target);
    journal.addChange(new Change(inode, source, target, replaced));
  }

  private static void renameInode(Inode inode, Inode.Link source, Inode.Link target)
      throws IOException {
    if (inode.hasBackingFile()) {
      Files.move(source.resolvePath(), target.resolvePath(), StandardCopyOption.ATOMIC_MOVE);
    } else {
      Files.deleteIfExists(target.resolvePath());
    }
    detachLink(source, inode);
    attachLink(target, inode);
  }

  /** Commits the changes before {@code endNanos}, and releases the durably deleted files. */
  void commitChanges(long endNanos) throws IOException {
    journal.commitOldChanges(endNanos);
    journal.removeCommittedChanges(
        change -> {
          Inode removed = change.target() == null ? change.inode() : change.replaced();
          if (removed != null) {
            removed.undoableRemovalCount--;
            if (removed.isDurablyDeleted()) {
              cache.markDurable(removed, cache.getLastSequence());
              releaseIfUnused(removed);
            }
          }
        });
  }

  /** Undoes the changes that are not durable. This tree must not be used afterwards. */
  void discardChanges() throws IOException {
    journal.removeUncommittedChanges(this::undoChange);
  }

  private void undoChange(Change change) throws IOException {
    Inode inode = change.inode();
    Inode.Link source = change.source();
    Inode.Link target = change.target();
    if (target == null) {
      restoreLink(Objects.requireNonNull(source), inode);
    } else if (source == null) {
      Files.deleteIfExists(target.resolvePath());
      detachLink(target, inode);
    } else {
      renameInode(inode, target, source);
      if (change.replaced() != null) {
        restoreLink(target, change.replaced());
      }
    }
  }

  private void restoreLink(Inode.Link link, Inode inode) throws IOException {
    Path path = link.resolvePath();
    if (inode.hasBackingFile()) {
      Files.createLink(path, inode.resolvePath());
    } else if (inode.hasType(Inode.DIRECTORY)) {
      Files.createDirectory(path);
    } else if (inode.hasType(Inode.REGULAR_FILE)) {
      contents.copyContent(inode, path);
    } else if (inode.hasType(Inode.SYMBOLIC_LINK)) {
      Files.createSymbolicLink(path, Path.of(inode.linkTarget));
    }
    attachLink(link, inode);
    storeOwnerAndMode(inode);
    storeModifiedTime(inode);
  }

  /** Drops {@code count} of the kernel's references. */
  void forgetInode(long id, long count) throws IOException {
    Inode inode = getInode(id);
    inode.lookupCount -= count;
    releaseIfUnused(inode);
  }

  void storeOwnerAndMode(Inode inode) throws IOException {
    if (inode.hasBackingFile()) {
      Path path = inode.resolvePath();
      if (STORES_OWNERS) {
        Files.setAttribute(path, "unix:uid", inode.userId, LinkOption.NOFOLLOW_LINKS);
        Files.setAttribute(path, "unix:gid", inode.groupId, LinkOption.NOFOLLOW_LINKS);
      }
      if (!inode.hasType(Inode.SYMBOLIC_LINK)) {
        Files.setAttribute(path, "unix:mode", inode.mode & STORED_MODE_MASK);
      }
    }
  }

  void storeModifiedTime(Inode inode) throws IOException {
    if (inode.hasBackingFile() && !inode.hasType(Inode.SYMBOLIC_LINK)) {
      Files.setLastModifiedTime(inode.resolvePath(), FileTime.fromMillis(inode.modifiedMillis));
    }
  }

  private Inode prepareRemoval(Inode.Link link) throws IOException, OperationRefusedException {
    Inode inode = getChild(link);
    if (!inode.children.isEmpty()) {
      throw new OperationRefusedException(Errno.ENOTEMPTY);
    }
    if (inode.hasType(Inode.REGULAR_FILE)) {
      contents.openChannel(inode);
    } else if (inode.hasType(Inode.SYMBOLIC_LINK)) {
      inode.linkTarget = Files.readSymbolicLink(link.resolvePath()).toString();
    }
    inode.undoableRemovalCount++;
    return inode;
  }

  private void releaseIfUnused(Inode inode) throws IOException {
    if (inode.isDurablyDeleted() && inode.lookupCount <= 0) {
      inodes.remove(inode.id);
      contents.closeChannel(inode);
    }
  }

  private Inode addInode(int mode, int userId, int groupId) {
    Inode inode = new Inode(++lastId, mode, userId, groupId);
    inodes.put(inode.id, inode);
    return inode;
  }

  private static void attachLink(Inode.Link link, Inode inode) {
    link.directory().children.put(link.name(), inode);
    inode.links.add(link);
  }

  private static void detachLink(Inode.Link link, Inode inode) {
    link.directory().children.remove(link.name());
    inode.links.remove(link);
  }

  private static void requireFreeName(Inode.Link link) throws OperationRefusedException {
    if (link.directory().children.containsKey(link.name())) {
      throw new OperationRefusedException(Errno.EEXIST);
    }
  }

  private static boolean isTooLong(Inode.Link link) {
    return link.name().getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES;
  }
}
