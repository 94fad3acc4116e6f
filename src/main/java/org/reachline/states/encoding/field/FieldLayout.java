package org.reachline.states.encoding.field;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.reachline.model.State;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.encoding.kernel.BitLayout;
import org.reachline.states.encoding.kernel.Picks;
import org.reachline.states.encoding.kernel.Slot;
import org.reachline.states.encoding.kernel.StateBlock;
import org.reachline.states.encoding.structure.Basis;
import org.reachline.states.markings.PackedField;
import org.reachline.states.markings.PlaceGroup;

/** Packs a configuration's fields in the order given. Immutable. */
final class FieldLayout implements BitLayout {
    private final Stored[] fields;
    private final Stored[] fieldsByPlace;
    private final int[] codes;
    private final TokenField.Implied[] implied;
    private final int endBit;

    private record Stored(TokenField field, Slot tokens) {}

    FieldLayout(IndexedNet net, List<TokenField> order, int firstBit) {
        fields = new Stored[order.size()];
        fieldsByPlace = new Stored[net.placeCount()];
        codes = new int[net.placeCount()];
        List<TokenField.Implied> impliedFields = new ArrayList<>();
        Slot.Allocator slots = new Slot.Allocator(firstBit);
        for (int index = 0; index < fields.length; index++) {
            TokenField field = order.get(index);
            int[] places = field.places();
            fields[index] = new Stored(field, slots.next(field.width()));
            for (int code = 0; code < places.length; code++) {
                fieldsByPlace[places[code]] = fields[index];
                codes[places[code]] = code;
            }
            if (field instanceof TokenField.Implied derived) {
                impliedFields.add(derived);
            }
        }
        implied = impliedFields.toArray(new TokenField.Implied[0]);
        endBit = slots.end();
    }

    TokenField fieldOf(int place) {
        return fieldsByPlace[place].field();
    }

    Slot slotOf(int place) {
        return fieldsByPlace[place].tokens();
    }

    List<TokenField.Implied> implied() {
        return List.of(implied);
    }

    /** Returns the tokens of a place whose slot has this value. */
    long tokens(int place, long value) {
        return fieldOf(place) instanceof TokenField.Choice ? 1 - Picks.oneUnlessZero(value ^ codes[place]) : value;
    }

    /** Returns what one more token in a place adds to its slot. */
    long valueOfToken(int place) {
        return switch (fieldOf(place)) {
            case TokenField.Count _ -> 1;
            case TokenField.Choice choice -> codes[place] - choice.places().length;
            case TokenField.Implied _ -> 0;
        };
    }

    @Override
    public int endBit() {
        return endBit;
    }

    @Override
    public boolean pack(State state, long[] states, int start) {
        int[] marking = state.marking();
        for (Stored stored : fields) {
            if (stored.field() instanceof TokenField.Choice choice) {
                stored.tokens().fill(states, start, markedIndex(choice.places(), marking));
            } else if (stored.field() instanceof TokenField.Count count) {
                int tokens = marking[count.place()];
                if (tokens > stored.tokens().mask()) {
                    return false;
                }
                stored.tokens().fill(states, start, tokens);
            }
        }
        return true;
    }

    @Override
    public void unpack(long[] states, int start, State state) {
        int[] marking = state.marking();
        Arrays.fill(marking, 0);
        for (Stored stored : fields) {
            int value = (int) stored.tokens().read(states, start);
            if (stored.field() instanceof TokenField.Choice choice && value < choice.places().length) {
                marking[choice.places()[value]] = 1;
            } else if (stored.field() instanceof TokenField.Count count) {
                marking[count.place()] = value;
            }
        }
        for (TokenField.Implied field : implied) {
            marking[field.place()] = (int) field.equation().tokens(marking);
        }
    }

    /** An implied place gets its constant from its own field, and each term of its equation from one more. */
    @Override
    public List<PackedField> fields() {
        List<PackedField> all = new ArrayList<>();
        for (Stored stored : fields) {
            int[] places = stored.field().places();
            if (stored.field() instanceof TokenField.Implied(int _, int _, Basis.Equation equation)) {
                all.add(stored.tokens().holding(new PlaceGroup(places, _ -> new long[] {equation.constant()})));
                for (int index = 0; index < equation.sources().length; index++) {
                    int source = equation.sources()[index];
                    long factor = equation.factors()[index];
                    all.add(slotOf(source).holding(new PlaceGroup(places, value ->
                            new long[] {factor * tokens(source, value)})));
                }
            } else {
                all.add(stored.tokens().holding(new PlaceGroup(places, stored.field()::tokensAt)));
            }
        }
        return all;
    }

    @Override
    public void addTokens(int place, long factor, StateBlock block, long[] sums) {
        Slot slot = slotOf(place);
        if (fieldOf(place) instanceof TokenField.Implied field) {
            Basis.Equation equation = field.equation();
            for (int index = 0; index < block.size(); index++) {
                sums[index] += factor * equation.constant();
            }
            for (int index = 0; index < equation.sources().length; index++) {
                addTokens(equation.sources()[index], factor * equation.factors()[index], block, sums);
            }
        } else {
            for (int index = 0; index < block.size(); index++) {
                sums[index] += factor * tokens(place, block.read(slot, index));
            }
        }
    }

    private static int markedIndex(int[] places, int[] marking) {
        int index = 0;
        while (index < places.length && marking[places[index]] == 0) {
            index++;
        }
        return index;
    }
}
