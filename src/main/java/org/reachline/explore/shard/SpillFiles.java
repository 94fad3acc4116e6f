package org.reachline.explore.shard;

/** One owner's numbered files, which need not survive a crash. Calls block, and throw if a file is lost or damaged. */
public interface SpillFiles {
    void write(long number, byte[] content);

    byte[] read(long number);

    void delete(long number);
}
