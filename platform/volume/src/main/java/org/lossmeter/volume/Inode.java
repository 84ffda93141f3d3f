package org.lossmeter.volume;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The attributes and names of a file, directory, symbolic link or socket. */
final class Inode {
  static final int TYPE_MASK = 0170000;
  static final int DIRECTORY = 0040000;
  static final int REGULAR_FILE = 0100000;
  static final int SYMBOLIC_LINK = 0120000;

  /** One name of an inode. */
  record Link(Inode directory, String name) {
    Path resolvePath() {
      return directory.resolvePath().resolve(name);
    }
  }

  final long id;
  final List<Link> links = new ArrayList<>(1);
  final Map<String, Inode> children = new TreeMap<>();
  int mode;
  int userId;
  int groupId;
  long size;
  long modifiedMillis = System.currentTimeMillis();

  /** The number of references that the kernel holds. */
  long lookupCount;

  /** The sequence number of its creation; 0 if that preceded the mount. */
  long creationSequence;

  /** The number of uncommitted changes that have removed one of its names. */
  int undoableRemovalCount;

  /** The target of a symbolic link, once one of its names was removed. */
  String linkTarget = "";

  /** Whether the last write had O_SYNC or O_DSYNC, for which the kernel itself requests a sync. */
  boolean writesSynchronously;

  Inode(long id, int mode, int userId, int groupId) {
    this.id = id;
    this.mode = mode;
    this.userId = userId;
    this.groupId = groupId;
  }

  boolean hasType(int type) {
    return (mode & TYPE_MASK) == type;
  }

  boolean isDeleted() {
    return links.isEmpty() && id != FileTree.ROOT_ID;
  }

  /** Returns whether not even a power cut can give it a name again. */
  boolean isDurablyDeleted() {
    return isDeleted() && undoableRemovalCount == 0;
  }

  /** Sockets and pipes exist only in memory. */
  boolean hasBackingFile() {
    return !isDeleted() && (hasType(REGULAR_FILE) || hasType(DIRECTORY) || hasType(SYMBOLIC_LINK));
  }

  /** Returns the backing file's path, relative to the working directory. */
  Path resolvePath() {
    return id == FileTree.ROOT_ID ? Path.of(".") : links.get(0).resolvePath();
  }
}
