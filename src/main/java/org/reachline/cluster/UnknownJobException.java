package org.reachline.cluster;

/** No job has this id: it was never submitted, or is no longer kept. */
public final class UnknownJobException extends RuntimeException {
    private final String job;

    public UnknownJobException(String job) {
        super("no such job: " + job);
        this.job = job;
    }

    public String job() {
        return job;
    }
}
