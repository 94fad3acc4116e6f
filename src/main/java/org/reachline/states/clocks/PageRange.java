package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.PAGE_BITS;
import static org.reachline.states.clocks.NodeStore.PAGE_WORDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.memory.MemoryAccount;

/**
 * A range of nodes' addresses, which is given out page by page to {@link Region}s. A page is entered in the <i>directory</i> of
 * each {@link NodeStore} that reads the range, before it holds any node. Thread-safe.
 */
final class PageRange {
    /** A collection opens a page before it frees any, so where memory is short, a page takes only this part of the room. */
    private static final int ROOM_PER_PAGE = 8;

    /** Each page costs a collection the same tables, however short it is. */
    private static final int SHORT_PAGE_WORDS = PAGE_WORDS / 8;

    private final int firstPage;
    private final int pageLimit;
    private final MemoryAccount memory;
    private final List<long[][]> directories = new ArrayList<>();
    private final Deque<long[]> sparePages = new ArrayDeque<>();
    private volatile int nextPage;
    private volatile long closedWords;

    PageRange(int firstAddress, int addressLimit, MemoryAccount memory) {
        this.memory = memory;
        firstPage = firstAddress >>> PAGE_BITS;
        pageLimit = addressLimit >>> PAGE_BITS;
        nextPage = firstPage;
    }

    synchronized void addDirectory(long[][] directory) {
        if (!directories.isEmpty()) {
            System.arraycopy(directories.getFirst(), firstPage, directory, firstPage, nextPage - firstPage);
        }
        directories.add(directory);
    }

    synchronized void removeDirectory(long[][] directory) {
        directories.remove(directory);
    }

    /** Returns the used words of the pages that are no longer being filled. */
    long closedWords() {
        return closedWords;
    }

    long freeAddresses() {
        return (long) (pageLimit - nextPage) << PAGE_BITS;
    }

    /** Lies above every node. */
    int endAddress() {
        return nextPage << PAGE_BITS;
    }

    /** Returns the number of another page, for a region that has used so many words of its last. A spare one is preferred. */
    int open(int leastWords, int wantedWords, int usedOfLast) {
        long[] spare = leastWords <= PAGE_WORDS ? takeSpare() : null;
        return enter(
                spare != null ? spare : memory.newLongs(Math.max(leastWords, affordable(wantedWords))), usedOfLast);
    }

    private long affordable(int wantedWords) {
        return Math.min(wantedWords, Math.max(SHORT_PAGE_WORDS, memory.roomBytes() / Long.BYTES / ROOM_PER_PAGE));
    }

    /** Makes it empty, and returns its pages, by their numbers from the first on. Each must be given to {@link #recycle}. */
    synchronized long[][] detach() {
        long[][] detached = Arrays.copyOfRange(directories.getFirst(), firstPage, nextPage);
        for (long[][] directory : directories) {
            Arrays.fill(directory, firstPage, nextPage, null);
        }
        nextPage = firstPage;
        closedWords = 0;
        return detached;
    }

    synchronized void recycle(long[] words) {
        if (words.length == PAGE_WORDS) {
            sparePages.push(words);
        } else {
            memory.free(words);
        }
    }

    /** Frees the spare pages beyond this many words. */
    synchronized void trim(long spareWords) {
        while ((long) sparePages.size() * PAGE_WORDS > spareWords) {
            memory.free(sparePages.pop());
        }
    }

    private synchronized long @Nullable [] takeSpare() {
        return sparePages.poll();
    }

    private synchronized int enter(long[] words, int usedOfLast) {
        int page = nextPage;
        if (page == pageLimit) {
            throw MemoryAccount.full();
        }
        for (long[][] directory : directories) {
            directory[page] = words;
        }
        closedWords += usedOfLast;
        nextPage = page + 1;
        return page;
    }
}
