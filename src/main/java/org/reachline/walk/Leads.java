package org.reachline.walk;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notes where walks have come closer to trouble than any before, so that later ones can go on from there. A bug behind a full buffer,
 * or at the end of a race, is too rare for walks that each begin anew. Transitions of one name share their leads in all
 * configurations. One thread uses it at a time.
 */
final class Leads implements WalkListener {
    /** A lead gets so many walks each time that it is beaten. */
    private static final int TRIES = 32;

    /** What leads up to a firing is sought in so many moves before it. */
    private static final int RUN_UP = 16;

    /** How a firing has come closer to trouble. */
    enum Kind {
        /** It has left more tokens in a place. */
        FULLER,
        /** It was forced sooner after its token came, so its event was nearly lost. */
        SOONER,
        /** It came closer to a timeout. */
        LATER
    }

    /** The best firing of one transition, by one measure. */
    static final class Lead {
        final Kind kind;
        final WalkRecord record;

        /** The work of the walks that have followed it. */
        long cost;

        private final int name;
        private int triesLeft;

        private Lead(Kind kind, int name) {
            this.name = name;
            this.kind = kind;
            record = new WalkRecord(kind != Kind.SOONER);
        }
    }

    private final WalkFindings findings;

    /** By kind and by the name of the transition. */
    private final Map<Kind, @Nullable Lead[]> leads = new EnumMap<>(Kind.class);

    private final List<Lead> all = new ArrayList<>();

    Leads(WalkNets nets, WalkFindings findings) {
        this.findings = findings;
        for (Kind kind : Kind.values()) {
            leads.put(kind, new Lead[nets.habitCount()]);
        }
    }

    /** Takes one try of the lead that has cost the least, among those that have any left. */
    Optional<Lead> next() {
        Lead cheapest = null;
        for (Lead lead : all) {
            if (lead.triesLeft > 0 && (cheapest == null || lead.cost < cheapest.cost)) {
                cheapest = lead;
            }
        }
        if (cheapest != null) {
            cheapest.triesLeft--;
        }
        return Optional.ofNullable(cheapest);
    }

    Stream<WalkRecord> records() {
        return all.stream().map(lead -> lead.record);
    }

    @Override
    public void firing(WalkState before, long wait, int[] transitions, int count) {
        WalkNet net = before.net();
        int[] marking = before.marking();
        for (int index = 0; index < count; index++) {
            int transition = transitions[index];
            int name = net.habits[transition];
            int[] changes = net.transitions[transition].changes;
            if (net.transitions[transition].takes.length > 0 && (index > 0 || net.beatsTimeout[transition])) {
                long dwell = before.now() + wait - before.resetTimes()[changes[0]];
                if (index > 0 && before.resetTimes()[changes[0]] > before.entryTime()) {
                    offer(Kind.SOONER, name, dwell, before);
                }
                if (net.beatsTimeout[transition]) {
                    offer(Kind.LATER, name, Math.min(dwell, net.indexed.stop(changes[0])), before);
                }
            }
            for (int pair = 0; pair < changes.length; pair += 2) {
                long tokens = (long) marking[changes[pair]] + changes[pair + 1];
                if (tokens > 1 && changes[pair + 1] > 0) {
                    offer(Kind.FULLER, name, tokens, before);
                }
            }
        }
    }

    private void offer(Kind kind, int name, long value, WalkState before) {
        Lead lead = leadOf(kind, name);
        if (lead.record.offer(value, Math.max(0, before.depth() - RUN_UP), before.depth() + 1)) {
            lead.triesLeft = TRIES;
        }
    }

    private Lead leadOf(Kind kind, int name) {
        @Nullable Lead[] byName = requireNonNull(leads.get(kind));
        Lead lead = byName[name];
        if (lead == null) {
            lead = new Lead(kind, name);
            byName[name] = lead;
            all.add(lead);
        }
        return lead;
    }

    /** Takes over the better leads of another series. */
    void learnFrom(Leads other) {
        for (Lead theirs : other.all) {
            Lead own = leadOf(theirs.kind, theirs.name);
            if (own.record.learnFrom(theirs.record)) {
                own.triesLeft = theirs.triesLeft;
            }
        }
    }

    @Override
    public void ended(WalkState last) {
        for (Lead lead : all) {
            lead.record.keep(last, findings.habits());
        }
    }
}
