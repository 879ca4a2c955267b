# A sending that was over the quota blocked all later ones

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** After 300 e-invoices were named by mistake, every command failed with `over_quota`, and a bill could not be withdrawn.

**Cause.** Only the rules' rejections left the queue, and not the servers'.

**Fix.** After such a refusal the queue is applied again within the quota. Files or padding that do not fit are rejected, but for what they keep out.

**Tests.** `files_that_are_over_the_quota_block_no_withdrawal`, `padding_or_queued_files_that_are_over_the_quota_block_no_withdrawal`.

**Cost.** A second book. After the quota is raised, the files must be given again.
