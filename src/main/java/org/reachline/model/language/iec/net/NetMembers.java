package org.reachline.model.language.iec.net;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Location;
import org.reachline.model.ReactionNames;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Numeral;
import org.reachline.model.language.syntax.Reference;

/** The members of a module that is being written. It gives each a name of its own. Not thread-safe. */
final class NetMembers {
    final List<Member> all = new ArrayList<>();

    /** Stands for all that has no line of its own. */
    final Location location;

    /** Marked while the controller can react: after its start, and before any fault. */
    final Name ready;

    private final Set<String> names = new HashSet<>();
    private int auxiliaries;
    private @Nullable Name never;

    NetMembers(Location location) {
        this.location = location;
        ready = place(new Name(ReactionNames.READY, location), 0);
    }

    /** An event and a variable may have one name, which in a module they cannot. The later one gets an underscore. */
    Name name(String wanted, Location declared) {
        String name = wanted;
        while (!names.add(name)) {
            name += "_";
        }
        return new Name(name, declared);
    }

    boolean has(String name) {
        return names.contains(name);
    }

    /** Returns a name that no report shows. */
    Name auxiliary() {
        return new Name(ReactionNames.auxiliary(++auxiliaries), location);
    }

    /** Returns a name that a trace shows as this story. */
    Name telling(String story) {
        return new Name(ReactionNames.telling(++auxiliaries, story), location);
    }

    /** Returns what stands before the first dot in any name. */
    Set<String> groups() {
        return Set.copyOf(names.stream()
                .filter(name -> name.contains("."))
                .map(name -> name.substring(0, name.indexOf('.')))
                .toList());
    }

    Name place(Name name, long tokens) {
        all.add(new Member.Place(name, number(tokens)));
        return name;
    }

    /** Adds a transition that gets no warning if it never fires. It is forced if it has triggers. */
    Name transition(Name name, Effect effect, Collection<Name> triggers, boolean anytime) {
        all.add(new Member.Transition(
                name,
                effect.takes,
                effect.puts,
                new Member.Junction(true, effect.tests),
                List.copyOf(triggers),
                false,
                anytime));
        all.add(new Member.MayNeverFire(name));
        return name;
    }

    /** Adds a transition that moves no token, and fires with any of some others. */
    Name marker(Name name, Collection<Name> triggers, boolean warnsIfIdle) {
        all.add(new Member.Transition(
                name, List.of(), List.of(), new Member.Junction(true, List.of()), orNever(triggers), false, false));
        if (!warnsIfIdle) {
            all.add(new Member.MayNeverFire(name));
        }
        return name;
    }

    void eventOutput(String name, Collection<Name> sources, Location declared) {
        all.add(new Member.EventOutput(
                new Name(name, declared), List.copyOf(Lists.transform(orNever(sources), NetMembers::path))));
    }

    private List<Name> orNever(Collection<Name> transitions) {
        if (!transitions.isEmpty()) {
            return List.copyOf(transitions);
        }
        if (never == null) {
            never = transition(auxiliary(), effect().take(ready, 2), List.of(), true);
        }
        return List.of(never);
    }

    Effect effect() {
        return new Effect();
    }

    Numeral number(long value) {
        return new Numeral(Math.toIntExact(value), location, Numeral.Dimension.EITHER);
    }

    static Reference path(Name name) {
        return new Reference(List.of(name));
    }

    /** Tests that a place has at least so many tokens, or else fewer. */
    Member.Test test(Name place, long tokens, boolean atLeast) {
        return new Member.Test(path(place), tokens == 1 ? null : number(tokens), atLeast);
    }

    /** The arcs and the guard of a transition. An arc of no tokens is left out. */
    final class Effect {
        final List<Member.Arc> takes = new ArrayList<>();
        final List<Member.Arc> puts = new ArrayList<>();
        final List<Member.Condition> tests = new ArrayList<>();

        Effect take(Name place, long tokens) {
            return take(place, tokens, number(0));
        }

        Effect take(Name place, long tokens, Numeral earliest) {
            if (tokens > 0) {
                takes.add(new Member.Arc(place, number(tokens), earliest, null));
            }
            return this;
        }

        Effect put(Name place, long tokens) {
            if (tokens > 0) {
                puts.add(new Member.Arc(place, number(tokens), number(0), null));
            }
            return this;
        }

        Effect when(List<Member.Condition> conditions) {
            tests.addAll(conditions);
            return this;
        }

        Effect when(Name place, boolean marked) {
            tests.add(test(place, 1, marked));
            return this;
        }
    }
}
