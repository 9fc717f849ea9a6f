# Credentials that expire

## Problem

A node took only static keys or a file that something else renewed. EKS, ECS and EC2 give a role instead.

## Options

| Option | Why not |
|---|---|
| The AWS SDK, or `aws-c-auth` | Debian 12 has neither, and they bring their own threads, HTTP client and TLS. Their default chain contacts the metadata address unasked. |
| A sidecar that writes the credentials file | It still works, but each deployment needs one. |
| **Three requests on the node's own HTTP client** | Chosen. Web identity, the container's endpoint and IMDSv2 are unsigned, and share one renewal loop with the file. |

The variables select one source without any request, so a wrong configuration fails at the start and names it. The instance's role needs `use_instance_role`.

## Limits

The tests use mocks on loopback that follow the documentation. Neither the credentials nor SSE-KMS have run against AWS.
