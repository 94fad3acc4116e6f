package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.PAGE_BITS;
import static org.reachline.states.clocks.NodeStore.PAGE_WORDS;

/**
 * The pages of a {@link PageRange} that one {@link NodeStore} fills. No node crosses pages: one that is longer
 * than a page has a longer one to itself. One thread uses it at a time.
 */
final class Region {
    private static final int FIRST_PAGE_WORDS = 1 << 9;

    final PageRange range;
    private final long[][] pages;
    private int nextPageWords = FIRST_PAGE_WORDS;
    private int page;
    private int used;
    private int capacity;
    private long wordsBeforePage;

    Region(long[][] pages, PageRange range) {
        this.pages = pages;
        this.range = range;
        range.addDirectory(pages);
    }

    long usedWords() {
        return wordsBeforePage + used;
    }

    /** Returns the used words of the whole range, but for the pages that other regions are filling. */
    long usedWordsOfRange() {
        return range.closedWords() + used;
    }

    /** Returns the address that {@link #allocate} will, if it is asked for this many words next. */
    int peek(int words) {
        if (words > capacity - used) {
            turnPage(words);
        }
        return page << PAGE_BITS | used;
    }

    /** Returns the address of this many free words, above all its earlier ones. */
    int allocate(int words) {
        int address = peek(words);
        used += words;
        return address;
    }

    /** Its range has been {@link PageRange#detach detached}. */
    void reset() {
        used = 0;
        capacity = 0;
        wordsBeforePage = 0;
    }

    /** It will fill and read no more pages. Those that it has filled stay. */
    void leave() {
        range.removeDirectory(pages);
    }

    private void turnPage(int leastWords) {
        page = range.open(leastWords, nextPageWords, used);
        nextPageWords = Math.min(PAGE_WORDS, 2 * nextPageWords);
        wordsBeforePage += used;
        used = 0;
        capacity = pages[page].length;
    }
}
