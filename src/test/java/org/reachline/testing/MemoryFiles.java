package org.reachline.testing;

import java.util.HashMap;
import java.util.Map;
import org.reachline.explore.shard.SpillFiles;

/** Files on the heap. */
public final class MemoryFiles implements SpillFiles {
    public final Map<Long, byte[]> contents = new HashMap<>();

    @Override
    public void write(long number, byte[] content) {
        contents.put(number, content);
    }

    @Override
    public byte[] read(long number) {
        return contents.get(number);
    }

    @Override
    public void delete(long number) {
        contents.remove(number);
    }
}
