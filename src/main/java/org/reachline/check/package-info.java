/** What a check gives back, and the seam between a job and whatever answers its tasks. */
package org.reachline.check;
