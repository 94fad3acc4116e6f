package org.reachline.states.numbered;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.AbstractList;
import java.util.List;

/** The ids of states from {@code first} up to {@code end}, exclusive. */
public record IdRange(long first, long end) {
    public IdRange {
        checkArgument(0 <= first && first <= end, "no range of ids");
    }

    public long size() {
        return end - first;
    }

    /** Returns one of some ranges of nearly equal sizes that make up this one. They count from 0. */
    public IdRange share(long index, long shares) {
        return new IdRange(boundary(index, shares), boundary(index + 1, shares));
    }

    /** Returns ranges of nearly equal sizes, none of them empty or over a limit, which are made as they are asked for. */
    public List<IdRange> split(long mostIds) {
        int count = Math.toIntExact(Math.ceilDiv(size(), mostIds));
        return new AbstractList<>() {
            @Override
            public IdRange get(int index) {
                return share(index, count);
            }

            @Override
            public int size() {
                return count;
            }
        };
    }

    public boolean contains(IdRange other) {
        return first <= other.first && other.end <= end;
    }

    public boolean overlaps(IdRange other) {
        return first < other.end && other.first < end;
    }

    private long boundary(long index, long shares) {
        return first + size() / shares * index + Math.min(index, size() % shares);
    }
}
