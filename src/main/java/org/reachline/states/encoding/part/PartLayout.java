package org.reachline.states.encoding.part;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Formula;
import org.reachline.model.State;
import org.reachline.states.encoding.hint.Ranking;
import org.reachline.states.encoding.kernel.BitLayout;
import org.reachline.states.encoding.kernel.ChunkTable;
import org.reachline.states.encoding.kernel.Slot;
import org.reachline.states.encoding.kernel.StateBlock;
import org.reachline.states.markings.PackedField;
import org.reachline.states.markings.PlaceGroup;

/**
 * Packs a configuration's state as the number of each part's local state. The declared marking is all zeros. Immutable.
 */
final class PartLayout implements BitLayout {
    private final List<Part> parts;
    private final Slot[] slots;
    private final int[] partOfPlace;
    private final int[] localPlaces;
    private final int[] owners;
    private final int endBit;

    /** The tokens of a place in each state of its part, made when a formula first needs them. */
    private final Map<Integer, int[]> tokens = new ConcurrentHashMap<>();

    PartLayout(List<Part> parts, Ranking ranking, int firstBit) {
        this.parts = parts;
        partOfPlace =
                new int[parts.stream().mapToInt(part -> part.places().length).sum()];
        localPlaces = new int[partOfPlace.length];
        slots = new Slot[parts.size()];
        owners = new int
                [parts.stream().mapToInt(part -> part.transitions().size()).sum()];
        Slot.Allocator allocator = new Slot.Allocator(firstBit);
        List<Integer> order = IntStream.range(0, parts.size())
                .boxed()
                .sorted(Comparator.comparingDouble(
                        index -> ranking.centre(parts.get(index).places())))
                .toList();
        for (int index : order) {
            slots[index] = allocator.next(parts.get(index).width());
            parts.get(index).transitions().forEach(transition -> owners[transition] = index);
            int[] places = parts.get(index).places();
            for (int local = 0; local < places.length; local++) {
                partOfPlace[places[local]] = index;
                localPlaces[places[local]] = local;
            }
        }
        endBit = allocator.end();
    }

    List<Part> parts() {
        return parts;
    }

    Slot slot(int part) {
        return slots[part];
    }

    int partOf(int place) {
        return partOfPlace[place];
    }

    /** Returns the part that a transition belongs to. */
    int ownerOf(int transition) {
        return owners[transition];
    }

    /** Returns a place's index in its part. */
    int local(int place) {
        return localPlaces[place];
    }

    /** Returns a function of a part's state as one of its slot, whose spare values give {@code spare}. */
    ChunkTable.Term term(int part, long spare, IntToLongFunction function) {
        int size = parts.get(part).size();
        return new ChunkTable.Term(slots[part], value -> value < size ? function.applyAsLong((int) value) : spare);
    }

    @Override
    public int endBit() {
        return endBit;
    }

    @Override
    public boolean pack(State state, long[] states, int start) {
        for (int index = 0; index < slots.length; index++) {
            Part part = parts.get(index);
            int number = part.states().indexOf(state.select(part.places()));
            if (number < 0) {
                return false;
            }
            slots[index].fill(states, start, number);
        }
        return true;
    }

    @Override
    public void unpack(long[] states, int start, State state) {
        for (int index = 0; index < slots.length; index++) {
            unpack(index, (int) slots[index].read(states, start), state);
        }
    }

    @Override
    public List<PackedField> fields() {
        return IntStream.range(0, slots.length)
                .mapToObj(index -> slots[index].holding(new PlaceGroup(
                        parts.get(index).places(),
                        value -> Arrays.stream(
                                        parts.get(index).states().get(value).marking())
                                .asLongStream()
                                .toArray())))
                .toList();
    }

    @Override
    public void addTokens(int place, long factor, StateBlock block, long[] sums) {
        Slot slot = slots[partOf(place)];
        int[] table = tokens.computeIfAbsent(place, this::tabulateTokens);
        for (int index = 0, size = block.size(); index < size; index++) {
            sums[index] += factor * table[(int) block.read(slot, index)];
        }
    }

    /** Most invariants of a module speak of one part, and hold whatever is around it. */
    @Override
    public boolean alwaysHolds(Formula formula) {
        Set<Integer> named = formula.places().map(this::partOf).collect(Collectors.toSet());
        if (named.size() != 1) {
            return false;
        }
        int part = named.iterator().next();
        State state = new State(0, new int[partOfPlace.length], new long[partOfPlace.length]);
        for (int number = 0; number < parts.get(part).size(); number++) {
            unpack(part, number, state);
            if (!formula.holds(state.marking())) {
                return false;
            }
        }
        return true;
    }

    private void unpack(int part, int number, State state) {
        int[] places = parts.get(part).places();
        State local = parts.get(part).states().get(number);
        for (int place = 0; place < places.length; place++) {
            state.marking()[places[place]] = local.marking()[place];
        }
    }

    private int[] tabulateTokens(int place) {
        return parts.get(partOf(place)).states().stream()
                .mapToInt(state -> state.marking()[local(place)])
                .toArray();
    }
}
