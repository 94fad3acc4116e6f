package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.PAGE_BITS;
import static org.reachline.states.clocks.NodeStore.PAGE_WORDS;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.reachline.platform.memory.MemoryAccount;

/**
 * A range of a {@link NodeStore}'s addresses, which is filled page by page. No node crosses pages: one that is longer
 * than a page has a longer one to itself. One thread uses it at a time.
 */
final class Region {
    private static final int FIRST_PAGE_WORDS = 1 << 9;

    private final long[][] pages;
    private final int firstPage;
    private final int pageLimit;
    private final MemoryAccount memory;
    private final Deque<long[]> sparePages = new ArrayDeque<>();
    private int nextPageWords = FIRST_PAGE_WORDS;
    private int page;
    private int used;
    private int capacity;
    private long wordsBeforePage;

    Region(long[][] pages, int firstAddress, int addressLimit, MemoryAccount memory) {
        this.pages = pages;
        this.memory = memory;
        firstPage = firstAddress >>> PAGE_BITS;
        pageLimit = addressLimit >>> PAGE_BITS;
        page = firstPage - 1;
    }

    long usedWords() {
        return wordsBeforePage + used;
    }

    /** Lies above every node. */
    int endAddress() {
        return (page + 1) << PAGE_BITS;
    }

    /** Returns the address that {@link #allocate} will, if it is asked for this many words next. */
    int peek(int words) {
        if (words > capacity - used) {
            turnPage(words);
        }
        return page << PAGE_BITS | used;
    }

    /** Returns the address of this many free words, above all earlier ones. */
    int allocate(int words) {
        int address = peek(words);
        used += words;
        return address;
    }

    /** Makes it empty, and returns its pages, by their numbers from the first on. Each must be given to {@link #recycle}. */
    long[][] detach() {
        long[][] detached = Arrays.copyOfRange(pages, firstPage, page + 1);
        Arrays.fill(pages, firstPage, page + 1, null);
        page = firstPage - 1;
        used = 0;
        capacity = 0;
        wordsBeforePage = 0;
        return detached;
    }

    void recycle(long[] words) {
        if (words.length == PAGE_WORDS) {
            sparePages.push(words);
        } else {
            memory.free(words);
        }
    }

    /** Frees the spare pages beyond this many words. */
    void trim(long spareWords) {
        while ((long) sparePages.size() * PAGE_WORDS > spareWords) {
            memory.free(sparePages.pop());
        }
    }

    private void turnPage(int leastWords) {
        if (page + 1 == pageLimit) {
            throw MemoryAccount.full();
        }
        long[] next = leastWords <= PAGE_WORDS && !sparePages.isEmpty()
                ? sparePages.pop()
                : memory.newLongs(Math.max(leastWords, nextPageWords));
        nextPageWords = Math.min(PAGE_WORDS, 2 * nextPageWords);
        pages[++page] = next;
        wordsBeforePage += used;
        used = 0;
        capacity = next.length;
    }
}
