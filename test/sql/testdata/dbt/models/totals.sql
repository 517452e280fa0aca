{{ config(materialized='table') }}
with charges as (select name, charge from {{ ref('named') }})
select name, sum(charge) as total from charges group by name
