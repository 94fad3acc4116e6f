package org.reachline.states.clocks;

import static org.reachline.states.clocks.ClockSets.newOf;
import static org.reachline.states.clocks.ClockSets.pair;
import static org.reachline.states.clocks.ClockSets.unionOf;
import static org.reachline.states.clocks.NodeStore.FIRST_OPERAND;
import static org.reachline.states.clocks.NodeStore.SECOND_OPERAND;
import static org.reachline.states.clocks.NodeStore.first;
import static org.reachline.states.clocks.NodeStore.isYoung;
import static org.reachline.states.clocks.NodeStore.limit;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.LEAF;
import static org.reachline.states.clocks.Sets.REST;
import static org.reachline.states.clocks.Sets.append;
import static org.reachline.states.clocks.Sets.child;
import static org.reachline.states.clocks.Sets.end;
import static org.reachline.states.clocks.Sets.entry;

import org.reachline.platform.memory.MemoryAccount;

/**
 * Adds sets to interned sets, and interns the unions. One thread uses it at a time.
 *
 * <p>Reading an old node or looking one up waits for memory, which takes longer than all else that is done with it. So this
 * goes through many pairs of nodes together, a level at a time, and those waits overlap. On the way down, each pair of nodes
 * that must be merged is a <i>request</i>, whose number's complement stands for its results in its parents' entries. On the way up,
 * the results take its place.
 */
final class Merger {
    private static final int AT_ONCE = 64;
    private static final int WORDS_AT_ONCE = 1 << 13;

    // A draft is a request that is merged but has no result yet. Its two lists of entries lie on the stack.
    private static final int REQUEST = 0;
    private static final int WAITS = 1;
    private static final int NEW_BASE = 2;
    private static final int NEW_LAST = 3;
    private static final int UNION_BASE = 4;
    private static final int UNION_LAST = 5;
    private static final int DRAFT_INTS = 6;

    private final NodeStore store;
    private final UniqueNodes unique;
    private final MemoryAccount memory;
    private final EntryStack stack;
    private final OperationCache cache;
    private final int[] operands = new int[2 * AT_ONCE];
    private final int[] hashes = new int[AT_ONCE];
    private final int[] unfound = new int[AT_ONCE];

    /** A stack with each request's known and offered set, and in the end its union and its new members. */
    private long[] requests;

    private int[] drafts;
    private int requestCount;
    private int firstListed;
    private int draftsEnd;
    private long work;

    /** Marks the cache's keys while no new members are wanted. */
    private long onlyUnions;

    Merger(NodeStore store, UniqueNodes unique, MemoryAccount memory) {
        this.store = store;
        this.unique = unique;
        this.memory = memory;
        stack = new EntryStack(memory);
        cache = new OperationCache(memory);
        requests = memory.newLongs(AT_ONCE);
        drafts = memory.newInts(AT_ONCE * DRAFT_INTS);
    }

    void forget(int cacheBits) {
        cache.clear(cacheBits);
    }

    /** Returns a measure of its work so far: the requests, and the entries of their unions. */
    long work() {
        return work;
    }

    /**
     * Replaces each {@link DiagramSets#pair pair} of an interned set and another by their interned union and the members that
     * the first lacked. If those are not wanted, they are only empty or not.
     */
    void merge(long[] pairs, int count, boolean newMembersWanted) {
        onlyUnions = newMembersWanted ? 0 : Long.MIN_VALUE;
        requestCount = 0;
        firstListed = 0;
        for (int index = 0; index < count; index++) {
            pairs[index] = add(unionOf(pairs[index]), newOf(pairs[index]));
        }
        answer(0, requestCount);
        for (int index = 0; index < count; index++) {
            pairs[index] = pairs[index] < 0 ? requests[~newOf(pairs[index])] : pairs[index];
        }
    }

    /** Answers the requests on top of the stack, so many at a time that their drafts stay in the processor's cache. */
    private void answer(int first, int limit) {
        int firstDraft = draftsEnd;
        int base = stack.top;
        for (int from = first; from < limit; ) {
            if (drafts.length - draftsEnd < AT_ONCE * DRAFT_INTS) {
                drafts = memory.resize(drafts, 2L * drafts.length);
            }
            firstListed = limit;
            from = draftSome(from, Math.min(limit, from + AT_ONCE));
            answer(limit, requestCount);
            finishAll(firstDraft);
            requestCount = limit;
            draftsEnd = firstDraft;
            stack.top = base;
        }
    }

    /** Returns the union and the new members, or twice the complement of the request for them. */
    private long add(int known, int offered) {
        if (offered == EMPTY || known == offered) {
            return pair(known, EMPTY);
        }
        if (known == EMPTY) {
            int copy = isYoung(offered) ? copy(offered) : offered;
            return pair(copy, copy);
        }
        return (known & offered & LEAF) != 0 ? addLeaf(known, offered) : request(known, offered);
    }

    /** Returns a young node's old copy, or the complement of the request for it, which the node keeps in its place. */
    private int copy(int address) {
        int copy = store.copyOf(address);
        if (copy > 0 || isListed(copy)) {
            return copy;
        }
        copy = list(EMPTY, address);
        store.setCopy(address, copy);
        return copy;
    }

    /** A request that was listed for a level above would be answered too late. */
    private boolean isListed(int complement) {
        return ~complement >= firstListed;
    }

    /** Returns the complement of a new request. */
    private int list(int known, int offered) {
        if (requestCount == requests.length) {
            requests = memory.resize(requests, 2L * requestCount);
        }
        requests[requestCount] = pair(known, offered);
        return ~requestCount++;
    }

    private long addLeaf(int known, int offered) {
        long added = Sets.addLeaf(known, offered);
        return added >= 0 ? added : request(known, offered);
    }

    private long request(int known, int offered) {
        long key = pair(known, offered) | onlyUnions;
        int slot = cache.slot(key);
        if (cache.holds(slot, key) && (cache.value(slot) >= 0 || isListed(newOf(cache.value(slot))))) {
            return cache.value(slot);
        }
        int complement = list(known, offered);
        cache.put(slot, key, pair(complement, complement));
        return pair(complement, complement);
    }

    private void settle(int request, long result) {
        long key = requests[request] | onlyUnions;
        cache.put(cache.slot(key), key, result);
        requests[request] = result;
    }

    /** Drafts at least one request, and returns the first that it has left. */
    private int draftSome(int from, int to) {
        for (int request = from; request < to; request++) {
            operands[2 * (request - from)] = unionOf(requests[request]);
            operands[2 * (request - from) + 1] = newOf(requests[request]);
        }
        store.prefetch(operands, 2 * (to - from));
        int request = from;
        for (int base = stack.top; request < to && stack.top - base < WORDS_AT_ONCE; request++) {
            int known = unionOf(requests[request]);
            int offered = newOf(requests[request]);
            if (known == EMPTY) {
                draftCopy(request, offered);
            } else {
                draft(request, known, offered);
            }
        }
        work += request - from;
        return request;
    }

    private void draftCopy(int request, int address) {
        long[] words = store.page(address);
        int limit = limit(words, address);
        int base = stack.begin(0, limit - first(address));
        long[] entries = stack.entries;
        int last = base;
        int anyYoung = 0;
        for (int index = first(address); index < limit; index++) {
            long entry = words[index];
            if (isYoung(child(entry))) {
                entry = entry(end(entry), copy(child(entry)));
                anyYoung = 1;
            }
            entries[++last] = entry;
        }
        addDraft(request, anyYoung, base + 1, last);
    }

    /** Returns where it lies. */
    private int addDraft(int request, int waits, int unionBase, int unionLast) {
        int at = draftsEnd;
        draftsEnd += DRAFT_INTS;
        drafts[at + REQUEST] = request;
        drafts[at + WAITS] = waits;
        drafts[at + UNION_BASE] = unionBase;
        drafts[at + UNION_LAST] = unionLast;
        stack.top = unionLast + 1;
        return at;
    }

    /** Merges only the offered values. The known entries around them are copied, unless it is clear that nothing is new. */
    private void draft(int request, int known, int offered) {
        int left = store.open(known, FIRST_OPERAND);
        int right = store.open(offered, SECOND_OPERAND);
        long[] leftWords = store.page(left);
        long[] rightWords = store.page(right);
        int leftLimit = limit(leftWords, left);
        int rightLimit = limit(rightWords, right);
        left = first(left);
        right = first(right);
        long from = child(rightWords[right]) == EMPTY ? end(rightWords[right++]) : 0;
        int room = leftLimit - left + rightLimit - right + 1;
        int newBase = stack.begin(from, 2 * room);
        long[] entries = stack.entries;
        int fresh = newBase;
        int union = newBase + room;
        while (left < leftLimit && end(leftWords[left]) < from) {
            entries[union++] = leftWords[left++];
        }
        long straddling = left < leftLimit && from > 0 ? leftWords[left] : REST;
        entries[union] = entry(from, child(straddling));
        left += end(straddling) == from ? 1 : 0;
        long anyRequest = 0;
        do {
            long leftEntry = left < leftLimit ? leftWords[left] : REST;
            long rightEntry = rightWords[right];
            long added = add(child(leftEntry), child(rightEntry));
            anyRequest |= added;
            long lead = end(leftEntry) - end(rightEntry);
            long end = end(rightEntry) + (lead & lead >> 63);
            fresh = append(entries, fresh, end, newOf(added));
            union = append(entries, union, end, unionOf(added));
            left += (int) ((lead - 1) >>> 63);
            right += (int) (~lead >>> 63);
        } while (right < rightLimit);
        if (fresh == newBase) {
            stack.top = newBase;
            settle(request, pair(known, EMPTY));
            return;
        }
        union = Sets.appendAll(entries, union, leftWords, left, leftLimit);
        int at = addDraft(request, (int) (anyRequest >>> 63), newBase + room + (from == 0 ? 1 : 0), union);
        drafts[at + NEW_BASE] = newBase;
        drafts[at + NEW_LAST] = fresh;
    }

    /** Gives their results to the drafts from one on, whose own requests are answered. */
    private void finishAll(int firstDraft) {
        long[] entries = stack.entries;
        int count = 0;
        for (int at = firstDraft; at < draftsEnd; at += DRAFT_INTS) {
            if (!isFinishedAtOnce(entries, at)) {
                int length = drafts[at + UNION_LAST] + 1 - drafts[at + UNION_BASE];
                hashes[count] = (int) NodeStore.hash(entries, drafts[at + UNION_BASE], length);
                unfound[count++] = at;
                work += length;
            }
        }
        unique.prefetch(hashes, count);
        for (int index = 0; index < count; index++) {
            int at = unfound[index];
            int base = drafts[at + UNION_BASE];
            finish(entries, at, unique.intern(entries, base, drafts[at + UNION_LAST] + 1 - base, hashes[index]));
        }
    }

    /** Fills in the results that a draft waits for, and finishes it if its union needs no look-up. */
    private boolean isFinishedAtOnce(long[] entries, int at) {
        int request = drafts[at + REQUEST];
        int base = drafts[at + UNION_BASE];
        if (drafts[at + WAITS] != 0) {
            int known = unionOf(requests[request]);
            if (known != EMPTY) {
                drafts[at + NEW_LAST] = fillIn(entries, drafts[at + NEW_BASE], drafts[at + NEW_LAST], 0);
                if (drafts[at + NEW_LAST] == drafts[at + NEW_BASE]) {
                    settle(request, pair(known, EMPTY));
                    return true;
                }
            }
            drafts[at + UNION_LAST] = fillIn(entries, base, drafts[at + UNION_LAST], Integer.SIZE);
        }
        int last = drafts[at + UNION_LAST];
        int offered = newOf(requests[request]);
        int union = Sets.asLeaf(entries, base, last);
        if (union == EMPTY && offered < NodeStore.FIRST_YOUNG && store.has(offered, entries, base, last + 1 - base)) {
            union = offered;
        }
        if (union != EMPTY) {
            finish(entries, at, union);
        }
        return union != EMPTY;
    }

    /** Replaces requests by one half of their results, and returns the last entry's index. */
    private int fillIn(long[] entries, int base, int oldLast, int shift) {
        int last = base - 1;
        for (int index = base, previous = -1; index <= oldLast; index++) {
            int child = child(entries[index]);
            int isRequest = child >> 31;
            child = (child & ~isRequest) | ((int) (requests[~child & isRequest] >>> shift) & isRequest);
            last += Sets.differ(child, previous);
            entries[last] = entry(end(entries[index]), child);
            previous = child;
        }
        return last;
    }

    private void finish(long[] entries, int at, int union) {
        int request = drafts[at + REQUEST];
        int offered = newOf(requests[request]);
        if (unionOf(requests[request]) == EMPTY) {
            store.setCopy(offered, union);
            requests[request] = pair(union, union);
        } else if (onlyUnions == 0) {
            settle(request, pair(union, store.remake(offered, entries, drafts[at + NEW_BASE], drafts[at + NEW_LAST])));
        } else {
            settle(request, pair(union, union));
        }
    }
}
