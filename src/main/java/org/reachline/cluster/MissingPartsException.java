package org.reachline.cluster;

import java.util.List;

/** A job names parts of its files that it does not carry and that the catalog does not hold. No job was made. */
public final class MissingPartsException extends RuntimeException {
    private final transient List<String> digests;

    public MissingPartsException(List<String> digests) {
        super("the catalog lacks " + digests.size() + " parts of the model's files");
        this.digests = List.copyOf(digests);
    }

    public List<String> digests() {
        return digests;
    }
}
