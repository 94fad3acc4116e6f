package org.reachline.cli.checking;

import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.model.language.Sources;
import picocli.CommandLine.Option;

/** The option that lets a comparison accept further causes of a known finding. */
public final class KnownByName {
    @Option(
            names = "--known-by-name",
            description =
                    "With --against: a finding that OLD has too is known even if its line has changed. This accepts further causes of it.")
    private boolean given;

    boolean isGiven() {
        return given;
    }

    /** Makes it part of a job, so that every reader of the result sees the same. */
    Sources addTo(Sources model) {
        return given ? model.asking(model.asked().withKnownByName()) : model;
    }

    /** Applies it to a job that may have been submitted without it. */
    public Ticket applyTo(Ticket ticket) {
        return given ? ticket.map(KnownByName::accept) : ticket;
    }

    private static Result accept(Result result) {
        RevisionComparison against = result.against();
        return against == null ? result : against.knownByName().addedTo(result);
    }
}
